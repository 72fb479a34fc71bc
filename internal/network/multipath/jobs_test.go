package multipath_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/packetnet"
	"github.com/fedstore/fedstore/internal/dev/sim/wan"
	"github.com/fedstore/fedstore/internal/network/multipath"
)

const (
	jobSiteCount, jobLinkRate = 5, 12.5e6
	// handshakeSize is what TLS sends each way, in bytes.
	handshakeSize = 2100
)

// jobCase keeps jobCount short processes running at each site. Each moves 1 to 15 MB, in equal parts for serverCount servers.
type jobCase struct {
	jobCount, serverCount int
	isUpload              bool
	// isUnadmitted jobs each take the whole link for theirs.
	isUnadmitted bool
	// declaredFactor, unless it is 0, multiplies the declared rate.
	declaredFactor float64
}

// BenchmarkManyJobs runs small jobs at all sites at once, on packet-level links of 100 Mbit/s, 40 ms and 0.02% loss.
// It needs root. Each case takes 15 s; run it with -benchtime 1x.
func BenchmarkManyJobs(b *testing.B) {
	for name, settings := range map[string]jobCase{
		"protect":            {jobCount: 4, serverCount: 10, isUpload: true},
		"protect_12":         {jobCount: 12, serverCount: 10, isUpload: true},
		"protect_tenfold":    {jobCount: 6, serverCount: 10, isUpload: true, declaredFactor: 10},
		"fetch":              {jobCount: 6, serverCount: 1},
		"fetch_tenfold":      {jobCount: 6, serverCount: 1, declaredFactor: 10},
		"fetch_unadmitted":   {jobCount: 30, serverCount: 1, isUnadmitted: true},
		"restore":            {jobCount: 6, serverCount: 8},
		"restore_unadmitted": {jobCount: 20, serverCount: 8, isUnadmitted: true},
	} {
		b.Run(name, func(b *testing.B) {
			sites := newJobSites(b, settings)
			ctx, stopJobs := context.WithCancel(b.Context())
			var workers sync.WaitGroup
			for index := range jobSiteCount * settings.jobCount {
				workers.Go(func() {
					for random := rand.New(rand.NewPCG(uint64(index), 0)); ctx.Err() == nil; {
						sites.runJob(ctx, index%jobSiteCount, random)
					}
				})
			}
			start := time.Now()
			var roundTrips []float64
			for time.Since(start) < 15*time.Second {
				dialTime := time.Now()
				_, _ = sites.network.GetNamespace("0").Dial(ctx, getAddress(1, closedPort))
				roundTrips = append(roundTrips, 1000*time.Since(dialTime).Seconds())
			}
			var wireSize float64
			for _, traffic := range sites.network.GetTraffic() {
				wireSize += float64(traffic.SentBytes)
			}
			payloadSize, counters := float64(sites.payloadSize.Load()), sites.network.GetCounters()
			b.ReportMetric(100*payloadSize/time.Since(start).Seconds()/jobSiteCount/jobLinkRate, "payload_percent")
			b.ReportMetric(wireSize/payloadSize, "sent_ratio")
			b.ReportMetric(5e6*float64(sites.connectionCount.Load())/payloadSize, "connections/5MB")
			b.ReportMetric(100*float64(counters.QueueDrops)/float64(counters.Delivered), "drop_percent")
			b.ReportMetric(100*float64(counters.Late)/float64(counters.Delivered), "late_percent")
			slices.Sort(roundTrips)
			b.ReportMetric(roundTrips[len(roundTrips)/2], "round_trip_ms")
			stopJobs()
			workers.Wait()
		})
	}
}

type jobSites struct {
	jobCase
	network                      *packetnet.Network
	connectionCount, payloadSize atomic.Int64
}

func (s *jobSites) getDeclaredRate() uint64 { return uint64(max(s.declaredFactor, 1) * jobLinkRate) }

func newJobSites(b *testing.B, settings jobCase) *jobSites {
	sites := &jobSites{jobCase: settings, network: packetnet.New(packetnet.Options{LossPercent: 0.02})}
	b.Cleanup(func() { require.NoError(b, sites.network.Close()) })
	conditions := wan.Conditions{Delays: map[wan.Path]time.Duration{}}
	for index := range jobSiteCount {
		name := fmt.Sprint(index)
		conditions.Sites = append(conditions.Sites, wan.Site{Name: name, Host: fmt.Sprintf("%s.%d", packetnet.Subnet, index+1), BytesPerSecond: jobLinkRate})
		for other := range jobSiteCount {
			conditions.Delays[wan.Path{From: name, To: fmt.Sprint(other)}] = 20 * time.Millisecond
		}
	}
	require.NoError(b, sites.network.SetConditions(conditions))
	for index := range jobSiteCount {
		listener, err := sites.network.GetNamespace(fmt.Sprint(index)).Listen(getAddress(index, sessionPort))
		require.NoError(b, err)
		b.Cleanup(func() { _ = listener.Close() })
		var acceptors sync.Map
		go serveConnections(listener, func(connection net.Conn) {
			hello := make([]byte, handshakeSize)
			if _, err := io.ReadFull(connection, hello); err != nil {
				return
			}
			_, _ = connection.Write(hello)
			acceptor, _ := acceptors.LoadOrStore(binary.BigEndian.Uint64(hello), multipath.NewAcceptor(sites.getDeclaredRate, sites.serveStream))
			_ = acceptor.(*multipath.Acceptor).ServeSubflow(b.Context(), connection, multipath.Peer{IsIdentified: true})
		})
	}
	return sites
}

func (s *jobSites) serveStream(_ int64, stream *multipath.Stream) {
	defer stream.Close()
	var size int64
	if binary.Read(stream, binary.BigEndian, &size) == nil {
		s.transferPayload(stream, size, !s.isUpload)
	}
}

// Write counts the payload that has arrived.
func (s *jobSites) Write(p []byte) (int, error) {
	s.payloadSize.Add(int64(len(p)))
	return len(p), nil
}

func (s *jobSites) transferPayload(stream *multipath.Stream, size int64, isSender bool) {
	if isSender {
		_, _ = stream.Write(make([]byte, size))
	} else {
		_, _ = io.CopyN(s, stream, size)
	}
}

func (s *jobSites) runJob(ctx context.Context, siteIndex int, random *rand.Rand) {
	size, shareCount := int64(1e6*math.Pow(15, random.Float64()))/int64(s.serverCount), s.jobCount
	if s.isUnadmitted {
		shareCount = 1
	}
	pool := multipath.NewPool(func() uint64 { return s.getDeclaredRate() / uint64(shareCount) }, func() int { return 512 / shareCount })
	defer pool.Close()
	// A site has one store, but each collection has its own agent.
	var processID uint64
	if s.serverCount == 1 {
		processID = random.Uint64()
	}
	var transfers sync.WaitGroup
	firstOffset := random.IntN(jobSiteCount - 1)
	for index := range s.serverCount {
		address := getAddress((siteIndex+1+(firstOffset+index)%(jobSiteCount-1))%jobSiteCount, sessionPort)
		dial := func(ctx context.Context, _ bool) (net.Conn, error) {
			return s.dialProcess(ctx, siteIndex, address, processID)
		}
		transfers.Go(func() {
			stream, err := pool.OpenStream(ctx, multipath.Route{Key: index, Dial: dial, PeerBytesPerSecond: s.getDeclaredRate(), IsLinkShared: shareCount > 1}, size)
			if err != nil {
				return
			}
			defer stream.Close()
			defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
			_ = binary.Write(stream, binary.BigEndian, size)
			s.transferPayload(stream, size, s.isUpload)
			_, _ = io.Copy(io.Discard, stream)
		})
	}
	transfers.Wait()
}

func (s *jobSites) dialProcess(ctx context.Context, siteIndex int, address string, processID uint64) (net.Conn, error) {
	s.connectionCount.Add(1)
	connection, err := s.network.GetNamespace(fmt.Sprint(siteIndex)).Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	hello := make([]byte, handshakeSize)
	binary.BigEndian.PutUint64(hello, processID)
	_, _ = connection.Write(hello)
	_, err = io.ReadFull(connection, hello)
	return connection, err
}
