package protocol

import (
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const maxSkewNanos = int64(kv.MaxClockSkew)

// peerClock is the last reading of a peer's Unix time. The monotonic clock advances it, so a step of
// this site's clock does not change it, and it stays valid while the peer is silent.
type peerClock struct {
	isKnown bool
	// isOmitted states that the peer runs version.V1, which reports no time.
	isOmitted bool
	// baseNanos is the reading minus the monotonic time of its arrival.
	baseNanos int64
}

func readPeerClock(envelope *pb.RaftEnvelope, now time.Duration) peerClock {
	unixNanos := envelope.GetUnixNs()
	return peerClock{isKnown: unixNanos != 0, isOmitted: unixNanos == 0, baseNanos: unixNanos - int64(now)}
}

// VoterTime summarizes the clocks of a group's voters, as Unix times in nanoseconds. A minority of
// wrong clocks cannot move either bound. Both are 0 until a majority has been heard.
type VoterTime struct {
	// A majority has reached Lower, and a majority has not passed Upper.
	Lower, Upper int64
}

// IsAgreed reports whether the bounds are known and within the permitted skew of each other.
func (t VoterTime) IsAgreed() bool { return t.Lower != 0 && t.Upper-t.Lower <= maxSkewNanos }

// CorrectTime returns unixNanos if it is within the permitted skew of Lower or that is unknown, and
// otherwise Lower.
func (t VoterTime) CorrectTime(unixNanos int64) int64 {
	if t.Lower == 0 || time.Duration(unixNanos-t.Lower).Abs() <= kv.MaxClockSkew {
		return unixNanos
	}
	return t.Lower
}

// IsLogAhead reports whether logNanos is later than any time that a leader may have stamped.
func (t VoterTime) IsLogAhead(logNanos int64) bool {
	return t.IsAgreed() && kv.IsFutureTime(logNanos, t.Upper)
}

// GetVoterTime returns the time of the access group's voters.
func (r *Replica) GetVoterTime() VoterTime { return r.groups[0].getVoterTime() }

func (g *group) getVoterTime() VoterTime {
	r, voters := g.replica, g.getVoterSet().GetVoters()
	readings, omittedCount := make([]int64, 0, 8), 0
	for _, id := range voters {
		switch p := r.getPeer(GetSiteID(id)); {
		case GetSiteID(id) == r.siteID:
			readings = append(readings, r.unixNanos)
		case p != nil && p.clock.isKnown:
			readings = append(readings, p.clock.baseNanos+int64(r.now))
		case p != nil && p.clock.isOmitted:
			omittedCount++
		}
	}
	if len(readings) == 0 || len(readings)+omittedCount < getMajority(len(voters)) {
		return VoterTime{}
	}
	slices.Sort(readings)
	count := min(getMajority(len(voters)-omittedCount), len(readings))
	return VoterTime{Lower: readings[len(readings)-count], Upper: readings[count-1]}
}

// isClockWrong reports whether a majority of the voters is beyond the permitted skew on one side.
func (r *Replica) isClockWrong() bool {
	t := r.GetVoterTime()
	return t.Lower != 0 && (r.unixNanos < t.Lower-maxSkewNanos || r.unixNanos > t.Upper+maxSkewNanos)
}

// stampCommand sets the time of command, and returns false if too few voters have been heard for that.
func (g *group) stampCommand(command *pb.RaftCommand) bool {
	t := g.getVoterTime()
	command.TimeNs = t.CorrectTime(g.replica.unixNanos)
	command.CorrectsTime = GetVersion(g.applied) >= version.V2 && t.IsLogAhead(g.applied.GetTimeNs())
	return t.Lower != 0
}

// advanceTime moves the group's time to that of command.
func (a *Applier) advanceTime(command *pb.RaftCommand) {
	if command.GetCorrectsTime() {
		// expireRequests drops the records of the wrong time, after their full retention.
		a.state.TimeNs, a.state.RequestExpiryNs = command.GetTimeNs(), command.GetTimeNs()+int64(RequestRetention)
	}
	if GetVersion(a.state) >= version.V2 && command.GetTimeNs() < a.state.GetTimeNs() {
		// A durable version is selected by its time, so the time must advance while the leader's clock is behind it.
		a.state.TimeNs++
	}
	a.state.TimeNs = max(a.state.GetTimeNs(), command.GetTimeNs())
}
