package identity

import (
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
)

// Clock is the machine's clock, checked against a reading of the voters' clocks that the monotonic
// clock advances. The zero value has no reading, and trusts the machine. It is safe for concurrent use.
type Clock struct {
	reference atomic.Pointer[clockReference]
}

type clockReference struct {
	voterTime, receivedAt time.Time
}

// SetVoterTime records the time that the voters' clocks have now.
func (c *Clock) SetVoterTime(unixNanos int64) {
	c.reference.Store(&clockReference{voterTime: time.Unix(0, unixNanos), receivedAt: time.Now()})
}

// GetTime returns the machine's time, or the voters' if the two differ by more than kv.MaxClockSkew.
func (c *Clock) GetTime() time.Time {
	now, _ := c.CheckTime()
	return now
}

// CheckTime is GetTime that also returns errcode.Unavailable if the machine's clock is wrong.
func (c *Clock) CheckTime() (time.Time, error) {
	now, reference := time.Now(), c.reference.Load()
	if reference == nil {
		return now, nil
	}
	voterTime := reference.voterTime.Add(now.Sub(reference.receivedAt))
	if now.Sub(voterTime).Abs() <= kv.MaxClockSkew {
		return now, nil
	}
	return voterTime, errcode.New(errcode.Unavailable,
		"the machine's clock shows %s, and a majority of the voters' clocks %s",
		now.UTC().Format(time.RFC3339), voterTime.UTC().Format(time.RFC3339))
}
