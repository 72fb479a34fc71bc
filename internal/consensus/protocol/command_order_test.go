package protocol_test

import (
	"cmp"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/consensus/protocol"
	"github.com/fedstore/fedstore/internal/consensus/simulation"
)

// orderedCommand is a client's command on one object. Kinds 2n and 2n+1 are opposites.
type orderedCommand struct {
	id, kind, readIndex uint64
	// endTime is 0 while the client waits.
	startTime, endTime time.Duration
}

// sendAttempt proposes c at a random site, and again after a stale result.
func (c *orderedCommand) sendAttempt(w *simulation.World, usesOrder bool) {
	if c.endTime != 0 {
		return
	}
	proposal := protocol.Proposal{Body: binary.BigEndian.AppendUint64(nil, c.id)}
	if usesOrder {
		proposal.Order = &pb.CommandOrder{
			CallId: proposal.Body, ReadIndex: c.readIndex, MarkedKeys: []uint64{c.kind}, OpposedKeys: []uint64{c.kind ^ 1},
		}
	}
	w.SubmitProposal(w.DrawSite(), proposal, func(result *pb.RaftResult, err error) {
		switch {
		case c.endTime != 0:
		case errcode.Get(err) != errcode.Unavailable:
			w.Counts[map[bool]string{true: "commands acknowledged", false: "commands superseded"}[err == nil]]++
			c.endTime = w.GetTime()
		case result.GetIsOutOfOrder():
			w.Counts["stale attempts"]++
			c.readIndex = max(c.readIndex, result.Index)
			c.sendAttempt(w, usesOrder)
		}
	})
}

// runOpposedCommands counts the commands that are applied after a later opposite one, or both before and after one.
func runOpposedCommands(t *testing.T, seed uint64, usesOrder bool) *simulation.World {
	options := makeOptions(5, 1, 40*time.Millisecond)
	options.Seed = seed
	w := simulation.NewWorld(t, options)
	w.FaultRate = 0.02
	var commands []*orderedCommand
	history := map[uint64][]*orderedCommand{} // by object
	w.CheckState = func(_ uint32, entry kv.LogEntry, _ *kv.Memory) {
		c := commands[binary.BigEndian.Uint64(entry.Command)]
		isRepeated := false
		for _, earlier := range history[c.kind/2] {
			isRepeated = isRepeated || earlier == c
			if earlier.kind != c.kind && (isRepeated || c.endTime != 0 && earlier.startTime > c.endTime) {
				w.Counts["commands overridden"]++
			}
		}
		history[c.kind/2] = append(history[c.kind/2], c)
	}
	for id := range uint64(200) {
		if w.Random.IntN(20) == 0 {
			w.InjectFault()
		}
		c := &orderedCommand{
			id: id, kind: w.Random.Uint64N(8), readIndex: w.GetAppliedIndex(w.DrawSite(), 0), startTime: w.GetTime(),
		}
		commands = append(commands, c)
		timeout := w.DrawDuration(4 * time.Second)
		for delay := time.Duration(0); delay < timeout; delay += 500 * time.Millisecond {
			w.ScheduleEvent(delay, func() { c.sendAttempt(w, usesOrder) })
		}
		w.ScheduleEvent(timeout, func() { c.endTime = cmp.Or(c.endTime, w.GetTime()) })
		w.RunFor(w.DrawDuration(120 * time.Millisecond))
	}
	w.RunFor(4 * time.Second)
	w.Finish()
	return w
}

func TestLateOrRepeatedCommandNeverOverridesALaterOne(t *testing.T) {
	t.Parallel()
	counts := simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) *simulation.World {
		return runOpposedCommands(t, seed, true)
	})
	require.Zero(t, counts["commands overridden"])
	require.Greater(t, counts["commands acknowledged"], 100*counts["schedules passed"])
	require.Positive(t, runOpposedCommands(t, 0, false).Counts["commands overridden"], "the control has no order")
}

func TestCallRecordsExpireAndMarksStay(t *testing.T) {
	f := newApplierFixture(t)
	apply := func(id string, readIndex uint64, at time.Duration) *pb.RaftResult {
		order := &pb.CommandOrder{CallId: []byte(id), ReadIndex: readIndex, MarkedKeys: []uint64{1}, CheckedKeys: []uint64{1}}
		return f.applyCommand(&pb.RaftCommand{
			Sequence: f.state.GetIndex() + 1, RequestId: []byte(id), Order: order, TimeNs: int64(at),
		})
	}
	require.Nil(t, apply("first", 0, time.Second).Failure)
	require.True(t, apply("late", 0, 2*protocol.RequestRetention).IsOutOfOrder)
	keyCount := 0
	require.NoError(t, kv.ScanRange(f.spaces.Requests, nil, nil, func(_, _ []byte) error {
		keyCount++
		return nil
	}))
	require.Equal(t, 1, keyCount, "only the mark remains")
	require.Nil(t, apply("late", 2, 2*protocol.RequestRetention).Failure, "a rejection is not remembered")
	require.Empty(t, f.entries, "a command without a body does not reach the machine")
}
