// Package diskguard abandons calls that block on a hung disk, where other disks can do the work.
//
// A blocked system call cannot be cancelled, and takes effect whenever the disk wakes up. So a disk
// counts as hung, and gets no new call, until all of its calls have returned: none is ever overtaken.
package diskguard

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// overdueDelay is the age from which a call is compared with the other disks.
	overdueDelay = 3 * time.Second
	// An overdue call is abandoned once another disk has worked in minComparisonCount successive comparisons.
	// Elapsed time alone would also abandon a healthy disk, whenever the process is paused or lacks CPU time.
	minComparisonCount = 5
	// comparisonInterval separates the comparisons of one call.
	comparisonInterval = 500 * time.Millisecond
)

// ErrHung means that a call was abandoned, and may still take effect, or was not started.
var ErrHung = errors.New("the disk does not respond")

// Guard tracks the calls to one disk. It is safe for concurrent use.
type Guard struct {
	directory string

	mutex                      sync.Mutex
	runningCount, overdueCount int
	isHung                     bool
	// hungSignal is closed when isHung is set, and replaced when it is cleared.
	hungSignal chan struct{}
	// releases run when the last call of a hung disk has returned.
	releases []func() error
}

// New returns the guard of the disk that holds directory.
func New(directory string) *Guard {
	return &Guard{directory: directory, hungSignal: make(chan struct{})}
}

// IsResponding is false while a call is overdue or the disk counts as hung.
func (g *Guard) IsResponding() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.overdueCount == 0 && !g.isHung
}

// startCall returns nil if the disk is hung. It then postpones release, which may be nil.
func (g *Guard) startCall(release func() error) (hungSignal <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isHung {
		g.runningCount++
		return g.hungSignal
	}
	if release != nil {
		g.releases = append(g.releases, release)
	}
	return nil
}

func (g *Guard) finishCall() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for g.runningCount == 1 && len(g.releases) > 0 {
		release := g.releases[0]
		g.releases = g.releases[1:]
		g.mutex.Unlock()
		_ = release() // Its caller has received ErrHung.
		g.mutex.Lock()
	}
	g.runningCount--
	if g.isHung && g.runningCount == 0 {
		g.isHung, g.hungSignal = false, make(chan struct{})
	}
}

func (g *Guard) addOverdueCount(change int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.overdueCount += change
}

// markHung does nothing if the call that started with hungSignal has been abandoned already.
func (g *Guard) markHung(hungSignal <-chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isHung && hungSignal == g.hungSignal {
		g.isHung = true
		close(g.hungSignal)
	}
}

func (g *Guard) makeError() error { return fmt.Errorf("%q: %w", g.directory, ErrHung) }

type result[T any] struct {
	value T
	err   error
}

// Call returns the result of call, or ErrHung. While call is overdue, canContinue is asked whether
// another disk works; it may block. An abandoned call must use no memory that its caller reuses. If
// it succeeds later, its value goes to discard, which may be nil.
func Call[T any](g *Guard, canContinue func() bool, call func() (T, error), discard func(T)) (T, error) {
	return runCall(g, g.startCall(nil), canContinue, call, discard)
}

// Release is Call for the closing of a file, which on a hung disk follows the abandoned calls.
func Release(g *Guard, canContinue func() bool, release func() error) error {
	_, err := runCall(g, g.startCall(release), canContinue, func() (any, error) { return nil, release() }, nil)
	return err
}

func runCall[T any](
	g *Guard, hungSignal <-chan struct{}, canContinue func() bool, call func() (T, error), discard func(T),
) (zero T, _ error) {
	if hungSignal == nil {
		return zero, g.makeError()
	}
	results := make(chan result[T])
	go func() {
		defer g.finishCall()
		value, err := call()
		select {
		case results <- result[T]{value, err}:
		case <-hungSignal:
			if err == nil && discard != nil {
				discard(value)
			}
		}
	}()
	timer := time.NewTimer(overdueDelay)
	defer timer.Stop()
	var comparisons chan bool
	for successCount := 0; ; {
		select {
		case finished := <-results:
			return finished.value, finished.err
		case <-hungSignal:
			return zero, g.makeError()
		case isDispensable := <-comparisons:
			successCount++
			if !isDispensable {
				successCount = 0
			}
			if successCount == minComparisonCount {
				g.markHung(hungSignal)
			} else {
				timer.Reset(comparisonInterval)
			}
		case <-timer.C:
			if comparisons == nil {
				comparisons = make(chan bool, 1)
				g.addOverdueCount(1)
				defer g.addOverdueCount(-1)
			}
			go func(verdict chan<- bool) { verdict <- canContinue() }(comparisons)
		}
	}
}
