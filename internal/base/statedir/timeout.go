package statedir

import (
	"fmt"
	"sync"
	"time"
)

// operationTimeout is how long one directory may delay an operation that the others can complete.
var operationTimeout = 15 * time.Second

// overdueCounts has, by directory, the number of calls that timed out and have not yet returned.
var overdueCounts = struct {
	sync.Mutex
	byDirectory map[string]int
}{byDirectory: map[string]int{}}

func addOverdueCount(directory string, change int) int {
	overdueCounts.Lock()
	defer overdueCounts.Unlock()
	count := overdueCounts.byDirectory[directory] + change
	overdueCounts.byDirectory[directory] = count
	if count == 0 {
		delete(overdueCounts.byDirectory, directory)
	}
	return count
}

// CallWithTimeout abandons a call that blocks on the disk of a node's directory. Until that call
// returns, later ones for directory fail at once, so that none accumulates or overtakes it.
func CallWithTimeout[T any](directory string, call func() (T, error)) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	if addOverdueCount(directory, 0) == 0 {
		done := make(chan result, 1)
		go func() {
			value, err := call()
			done <- result{value, err}
		}()
		select {
		case finished := <-done:
			return finished.value, finished.err
		case <-time.After(operationTimeout):
		}
		// A process that was suspended finds the timer expired although the disk works.
		select {
		case finished := <-done:
			return finished.value, finished.err
		case <-time.After(operationTimeout / 4):
		}
		addOverdueCount(directory, 1)
		go func() {
			<-done
			addOverdueCount(directory, -1)
		}()
	}
	return value, fmt.Errorf("the disk of %q has not responded for %v", directory, operationTimeout)
}
