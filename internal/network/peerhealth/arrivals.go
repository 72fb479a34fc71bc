package peerhealth

import "time"

// maxReorderedSize is twice what a multipath session sends before its first acknowledgement, in bytes.
const maxReorderedSize = 4 << 20

// Arrivals describes the bulk bytes that the sockets of one peer have received, including those of incomplete TLS
// records and of frames that wait for an earlier one.
type Arrivals struct {
	Size     int64
	LastTime time.Time
	// ContactTime also counts the few bytes of a session's reports. They show that the peer runs.
	ContactTime time.Time
}

// SilenceMeter measures the silence of one response. Behind a slow link, many connections deliver bytes for seconds
// before the response has its next byte in order. The zero value is ready.
type SilenceMeter struct {
	waitStart time.Time
	startSize int64
}

// GetSilence returns how long the peer has been silent for a response that waits since waitStart. Arrivals count only
// up to maxReorderedSize, since more must belong to other responses.
func (m *SilenceMeter) GetSilence(waitStart time.Time, arrivals Arrivals) time.Duration {
	if !m.waitStart.Equal(waitStart) {
		m.waitStart, m.startSize = waitStart, arrivals.Size
	}
	if arrivals.LastTime.After(waitStart) && arrivals.Size-m.startSize <= maxReorderedSize {
		return time.Since(arrivals.LastTime)
	}
	return time.Since(waitStart)
}
