package sim

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/base/statedir"
)

// clockTick is the unit of times in /proc (USER_HZ).
const clockTick = 10 * time.Millisecond

var pauseSignal, resumeSignal os.Signal = syscall.SIGSTOP, syscall.SIGCONT

func (f *Federation) getProcessAttributes() *syscall.SysProcAttr {
	if f.Attached {
		// Linux divides the CPUs among sessions first (autogroup). In a session of its own, each node would outweigh
		// all commands of the caller together.
		return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}
	return &syscall.SysProcAttr{Setsid: true}
}

// getProcessInfo reads /proc/PID/stat. A zombie counts as running until its last thread has ended
// and so released the process's files and sockets.
func getProcessInfo(pid int) (info processInfo, running bool) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return info, false
	}
	return parseProcessStatus(string(text))
}

func parseProcessStatus(text string) (info processInfo, running bool) {
	// fields[0] is field 3 of proc_pid_stat(5).
	fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	getField := func(number int) uint64 {
		value, _ := strconv.ParseUint(fields[number-3], 10, 64)
		return value
	}
	info = processInfo{startTime: getField(22), cpuTime: time.Duration(getField(14)+getField(15)) * clockTick}
	// State X follows Z while the parent reaps the process.
	return info, fields[0] != "Z" && fields[0] != "X" || getField(20) > 1
}

func lockDirectory(path string) (*os.File, error) { return statedir.LockDirectory(path) }

// getDescriptorLimit returns the hard limit, to which every Go process raises its own.
func getDescriptorLimit() uint64 {
	limit := syscall.Rlimit{Max: math.MaxUint64}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for another resource.
	return limit.Max
}
