package simtest

import (
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"
)

// coresPerFederation keeps concurrent federations from starving each other of CPU.
const coresPerFederation = 4

// AcquireSlot blocks until the test may run a federation, and holds the slot until the test ends.
// A slot is an abstract Unix socket, so the limit covers all test processes of the machine and a
// killed one leaves nothing behind.
func AcquireSlot(t testing.TB) {
	if runtime.GOOS != "linux" {
		t.Skip("the simulator runs only on Linux")
	}
	for {
		for index := range max(1, runtime.NumCPU()/coresPerFederation) {
			if listener, err := net.Listen("unix", fmt.Sprintf("@fedstore-test-slot-%d", index)); err == nil {
				t.Cleanup(func() { _ = listener.Close() })
				return
			}
		}
		time.Sleep(200 * time.Millisecond)
	}
}
