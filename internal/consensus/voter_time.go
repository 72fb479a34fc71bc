package consensus

import (
	"time"

	"github.com/fedstore/fedstore/internal/consensus/protocol"
)

// voterTimeSample is the voters' time at a reading of the monotonic clock.
type voterTimeSample struct {
	protocol.VoterTime
	takenAt time.Time
}

// GetVoterTime returns the current time of the access group's voters.
func (n *Node) GetVoterTime() protocol.VoterTime {
	sample := n.voterTime.Load()
	if sample == nil || sample.Lower == 0 {
		return protocol.VoterTime{}
	}
	elapsedNanos := int64(time.Since(sample.takenAt))
	return protocol.VoterTime{Lower: sample.Lower + elapsedNanos, Upper: sample.Upper + elapsedNanos}
}

// GetUnixNanos returns the time that this node would stamp on a command. Whatever is compared with a
// time in the log, or is due at one, must use it instead of this machine's clock.
func (n *Node) GetUnixNanos() int64 { return n.GetVoterTime().CorrectTime(time.Now().UnixNano()) }
