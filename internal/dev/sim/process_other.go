//go:build !linux

package sim

import (
	"errors"
	"math"
	"os"
	"syscall"
)

var pauseSignal, resumeSignal os.Signal

func (*Federation) getProcessAttributes() *syscall.SysProcAttr { return nil }

func getProcessInfo(int) (info processInfo, running bool) { return info, false }

func lockDirectory(string) (*os.File, error) {
	return nil, errors.New("the simulator runs only on Linux")
}

func getDescriptorLimit() uint64 { return math.MaxUint64 }
