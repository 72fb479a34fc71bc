package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// StartTarget would otherwise skip a process whose end KillTarget has just seen.
func TestProcessThatIsBeingReapedIsNotRunning(t *testing.T) {
	for _, test := range []struct {
		state       string
		threadCount int
		expected    bool
	}{{"S", 1, true}, {"Z", 2, true}, {"Z", 1, false}, {"X", 1, false}, {"X", 0, false}} {
		_, isRunning := parseProcessStatus(fmt.Sprintf("7 (fedstore) %s 1 7 7 0 -1 0 0 0 0 0 3 4 0 0 20 0 %d 0 99", test.state, test.threadCount))
		require.Equal(t, test.expected, isRunning, "%+v", test)
	}
}
