package listing

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// scriptedStream delivers a request of pathSize bytes at each of arrivals, and records the time of each reply.
type scriptedStream struct {
	arrivals []time.Time
	pathSize int
	// replyLimit, unless it is 0, is the number of replies after which writes fail.
	replyLimit int
	isNumbered bool

	readCount  int
	replies    []*pb.StatReply
	replyTimes []time.Time
	isClosed   atomic.Bool
}

func (s *scriptedStream) addArrivals(count int, interval time.Duration) {
	next := time.Now()
	if len(s.arrivals) > 0 {
		next = s.arrivals[len(s.arrivals)-1]
	}
	for range count {
		next = next.Add(interval)
		s.arrivals = append(s.arrivals, next)
	}
}

func (s *scriptedStream) HasBufferedInput() bool {
	return s.readCount < len(s.arrivals) && !s.arrivals[s.readCount].After(time.Now())
}

// ReadMessage puts the index of the request in its first minimum position.
func (s *scriptedStream) ReadMessage(message proto.Message) error {
	if s.readCount == len(s.arrivals) || s.isClosed.Load() {
		return io.EOF
	}
	time.Sleep(time.Until(s.arrivals[s.readCount]))
	request := message.(*pb.StatRequest)
	request.Path = make([]byte, s.pathSize)
	request.Consistency = &pb.Consistency{MinPositions: []*pb.Position{{Index: uint64(s.readCount)}}}
	if s.readCount++; s.isNumbered {
		request.LookupNumber = uint64(s.readCount)
	}
	return nil
}

func (s *scriptedStream) Write(data []byte) (int, error) {
	if s.replyLimit != 0 && len(s.replies) >= s.replyLimit {
		return 0, errors.New("the connection is broken")
	}
	for reader := bytes.NewReader(data); reader.Len() > 0; {
		reply := &pb.StatReply{}
		if err := protodelim.UnmarshalFrom(reader, reply); err != nil {
			return 0, err
		}
		s.replies, s.replyTimes = append(s.replies, reply), append(s.replyTimes, time.Now())
	}
	return len(data), nil
}

func (s *scriptedStream) Close() error {
	s.isClosed.Store(true)
	return nil
}

// runScript checks the order or the numbers of the replies, and returns how many lookups were running when each began, with itself.
func runScript(t *testing.T, stream *scriptedStream, getDuration func(index int) time.Duration) (runningCounts []int) {
	var mutex sync.Mutex
	runningCounts, runningCount := make([]int, len(stream.arrivals)), 0
	runLookupPipeline(t.Context(), stream, func(lookup *pendingLookup) {
		index := int(lookup.message.Consistency.MinPositions[0].Index)
		mutex.Lock()
		runningCount++
		runningCounts[index] = runningCount
		duration := getDuration(index)
		mutex.Unlock()
		time.Sleep(duration)
		lookup.reply.Response = &pb.StatResponse{StalenessNs: int64(index)}
		mutex.Lock()
		runningCount--
		mutex.Unlock()
	})
	require.Zero(t, runningCount)
	for index, reply := range stream.replies {
		if stream.isNumbered {
			index = int(reply.LookupNumber) - 1
		}
		require.EqualValues(t, index, reply.Response.StalenessNs)
	}
	return runningCounts
}

func TestLookupsOverlapOnlyWhileTheyWaitForADisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phaseSize, maxReadDuration = 4000, 4 * time.Millisecond
		stream, random := &scriptedStream{}, rand.New(rand.NewPCG(1, 1))
		stream.addArrivals(3*phaseSize, 50*time.Microsecond)
		runningCounts := runScript(t, stream, func(index int) time.Duration {
			if index/phaseSize == 1 {
				return time.Duration(random.Int64N(int64(maxReadDuration)))
			}
			return 20 * time.Microsecond
		})
		require.Len(t, stream.replies, len(stream.arrivals))
		for index, arrival := range stream.arrivals {
			if index%phaseSize < phaseSize/2 {
				continue
			}
			require.LessOrEqual(t, stream.replyTimes[index].Sub(arrival), maxReadDuration, "lookup %d", index)
			require.Equal(t, index/phaseSize == 1, runningCounts[index] > 1, "lookup %d", index)
		}
	})
}

func TestOverlappingLookupsAreBounded(t *testing.T) {
	for pathSize, expectedCount := range map[int]int{10: maxOverlappingCount, 64 * bytesPerLookup: maxOverlappingCount / 64, 200 << 10: 1} {
		synctest.Test(t, func(t *testing.T) {
			stream := &scriptedStream{pathSize: pathSize}
			stream.addArrivals(2*maxOverlappingCount, 0)
			require.Equal(t, expectedCount, slices.Max(runScript(t, stream, func(int) time.Duration { return time.Second })))
			require.Len(t, stream.replies, len(stream.arrivals))
		})
	}
}

func TestNumberedLookupWaitsForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupCount = 8000
		getDuration := func(index int) time.Duration {
			if index > lookupCount/2 && index%100 == 0 {
				return 100 * time.Millisecond
			}
			return 200 * time.Microsecond
		}
		stream := &scriptedStream{isNumbered: true}
		stream.addArrivals(lookupCount, 50*time.Microsecond)
		runScript(t, stream, getDuration)
		isAnswered := map[int]bool{}
		for i, reply := range stream.replies {
			index := int(reply.LookupNumber) - 1
			if isAnswered[index] = true; index > lookupCount/2 {
				require.Equal(t, getDuration(index), stream.replyTimes[i].Sub(stream.arrivals[index]), "lookup %d", index)
			}
		}
		require.Len(t, isAnswered, lookupCount)
	})
}

func TestNumberedLookupsAreBounded(t *testing.T) {
	for pathSize, expectedCount := range map[int]int{10: maxOverlappingCount, 64 * bytesPerLookup: maxOverlappingCount / 64, 200 << 10: 1} {
		synctest.Test(t, func(t *testing.T) {
			stream := &scriptedStream{pathSize: pathSize, isNumbered: true}
			stream.addArrivals(2*maxOverlappingCount, 0)
			require.Equal(t, expectedCount, slices.Max(runScript(t, stream, func(int) time.Duration { return time.Second })))
			require.Len(t, stream.replies, len(stream.arrivals))
		})
	}
}

func TestFailedWriteEndsThePipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &scriptedStream{replyLimit: 100}
		stream.addArrivals(1000, time.Millisecond)
		runScript(t, stream, func(int) time.Duration { return 5 * time.Millisecond })
		require.Less(t, stream.readCount, 2*stream.replyLimit)
	})
}
