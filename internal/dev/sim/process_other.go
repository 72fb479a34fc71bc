//go:build !linux

package sim

import (
	"errors"
	"os"
	"syscall"
)

var pauseSignal, resumeSignal os.Signal

func (*Federation) getProcessAttributes() *syscall.SysProcAttr { return nil }

func getProcessInfo(int) (info processInfo, running bool) { return info, false }

func lockDirectory(string) (*os.File, error) {
	return nil, errors.New("the simulator runs only on Linux")
}
