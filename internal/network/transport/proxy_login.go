package transport

import (
	"sync"
	"time"
)

const minLoginDelay, maxLoginDelay = time.Second, 5 * time.Minute

// loginBackoff delays the logins of all connections after a proxy has refused the password, because directories lock
// an account after many failures. It is safe for concurrent use.
type loginBackoff struct {
	mutex                       sync.Mutex
	refusal                     error
	firstRefusalTime, retryTime time.Time
}

// checkBackoff returns the last refusal until the next login is due.
func (b *loginBackoff) checkBackoff() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.refusal == nil || time.Now().Before(b.retryTime) {
		return b.refusal
	}
	b.retryTime = time.Now().Add(min(2*time.Since(b.firstRefusalTime), maxLoginDelay))
	return nil
}

// recordLogin takes a nil refusal for an accepted password.
func (b *loginBackoff) recordLogin(refusal error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.refusal == nil {
		b.firstRefusalTime, b.retryTime = time.Now(), time.Now().Add(minLoginDelay)
	}
	b.refusal = refusal
}
