package transport

import (
	"sync"
	"time"
)

const minLoginDelay, maxLoginDelay = time.Second, 5 * time.Minute

// loginLimiter delays the logins of all connections after a proxy has refused the password, because directories lock
// an account after many failures. Some proxies deny a destination with the same status, so the addresses whose last login
// was refused share a backoff of their own. It is safe for concurrent use.
type loginLimiter struct {
	mutex sync.Mutex
	// isAccepted has each address that the proxy has answered for, and whether it has accepted its last login.
	isAccepted                    map[string]bool
	deniedBackoff, defaultBackoff loginBackoff
}

func newLoginLimiter() *loginLimiter { return &loginLimiter{isAccepted: map[string]bool{}} }

type loginBackoff struct {
	refusal                     error
	firstRefusalTime, retryTime time.Time
}

func (l *loginLimiter) getBackoff(address string) *loginBackoff {
	if isAccepted, isAnswered := l.isAccepted[address]; isAnswered && !isAccepted {
		return &l.deniedBackoff
	}
	return &l.defaultBackoff
}

// reserveLogin returns the last refusal until the next login for address is due. The caller calls release if the
// proxy gives no answer.
func (l *loginLimiter) reserveLogin(address string) (release func(), _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	b := l.getBackoff(address)
	if b.refusal == nil || time.Now().Before(b.retryTime) {
		return func() {}, b.refusal
	}
	b.retryTime = time.Now().Add(min(2*time.Since(b.firstRefusalTime), maxLoginDelay))
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		b.retryTime = time.Now().Add(minLoginDelay)
	}, nil
}

// recordLogin takes a nil refusal for an accepted password.
func (l *loginLimiter) recordLogin(address string, refusal error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The result counts for the backoff that permitted the login, and for the one to which it moves address.
	l.getBackoff(address).setRefusal(refusal)
	l.isAccepted[address] = refusal == nil
	l.getBackoff(address).setRefusal(refusal)
}

func (b *loginBackoff) setRefusal(refusal error) {
	if b.refusal == nil {
		b.firstRefusalTime, b.retryTime = time.Now(), time.Now().Add(minLoginDelay)
	}
	b.refusal = refusal
}
