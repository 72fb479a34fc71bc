package sim

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/retry"
)

const (
	pollInterval = 20 * time.Millisecond
	// networkProcess runs the proxies of all sites.
	networkProcess = "network"
)

// nodeRoles are the processes of each site, in start order.
var nodeRoles = []string{"core", "gateway", "store", "agent"}

// processInfo is what the kernel reports about a live process.
type processInfo struct {
	// startTime tells the process from a later one with the same ID.
	startTime uint64
	cpuTime   time.Duration
}

func getProcessName(site, role string) string { return site + "-" + role }

// findProcess returns the ID of the process called name, or 0 if it is not running.
func (f *Federation) findProcess(name string) (int, processInfo) {
	var pid int
	var startTime uint64
	text, _ := os.ReadFile(f.getPath("run", name+".pid"))
	if _, err := fmt.Sscan(string(text), &pid, &startTime); err != nil {
		return 0, processInfo{}
	}
	if info, running := getProcessInfo(pid); running && info.startTime == startTime {
		return pid, info
	}
	return 0, processInfo{}
}

func (f *Federation) isRunning(name string) bool {
	if f.Backend != nil {
		return f.Backend.IsRunning(name)
	}
	pid, _ := f.findProcess(name)
	return pid != 0
}

// startProcess runs the executable in the background unless name is already running.
func (f *Federation) startProcess(name string, arguments ...string) error {
	if f.isRunning(name) {
		return nil
	}
	log, err := os.OpenFile(f.getPath("logs", name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if f.Backend != nil {
		f.Backend.StartProcess(name, f.findSiteOf(name), arguments, log)
		return os.WriteFile(f.getPath("run", name+".pid"), nil, 0o600) // For listProcesses.
	}
	defer log.Close()
	line := f.getCommandLine(name, arguments)
	process := exec.Command(line[0], line[1:]...)
	process.Dir, process.Stdout, process.Stderr = f.Directory, log, log
	process.SysProcAttr = f.getProcessAttributes()
	if err := process.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	info, _ := getProcessInfo(process.Process.Pid)
	go func() { _ = process.Wait() }()
	return os.WriteFile(f.getPath("run", name+".pid"), fmt.Appendln(nil, process.Process.Pid, info.startTime), 0o600)
}

func (f *Federation) getConfigPath(site, role string) string {
	return f.getPath("sites", site, "config", role+".toml")
}

func (f *Federation) startNode(site, role string) error {
	return f.startProcess(getProcessName(site, role), "serve", role, "--config", f.getConfigPath(site, role))
}

func (f *Federation) signalProcesses(signal os.Signal, names []string) {
	for _, name := range names {
		if f.Backend != nil && signal == os.Kill {
			f.Backend.KillProcess(name)
		} else if f.Backend != nil {
			f.Backend.SetPaused(name, signal == pauseSignal)
		} else if pid, _ := f.findProcess(name); pid != 0 {
			if process, err := os.FindProcess(pid); err == nil {
				_ = process.Signal(signal) // It may have ended since findProcess.
				_ = process.Release()
			}
		}
	}
}

// killProcesses ends the processes as a crash would, and waits until they are gone.
func (f *Federation) killProcesses(ctx context.Context, names []string) error {
	f.signalProcesses(os.Kill, names)
	for _, name := range names {
		err := RetryUntilSuccess(ctx, func() error {
			if f.isRunning(name) {
				return fmt.Errorf("process %s is still running", name)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listProcesses returns the names of the processes that were ever started.
func (f *Federation) listProcesses() ([]string, error) {
	entries, err := os.ReadDir(f.getPath("run"))
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), filepath.Ext(entry.Name())))
	}
	return names, err
}

// cancelOnExit cancels ctx as soon as a process has exited.
func (f *Federation) cancelOnExit(ctx context.Context, cancel context.CancelCauseFunc) {
	for ctx.Err() == nil {
		names, _ := f.listProcesses()
		time.Sleep(time.Second) // The last ID file may still be empty.
		for _, name := range names {
			if !f.isRunning(name) {
				cancel(fmt.Errorf("process %s exited", name))
			}
		}
	}
}

// Stop ends every process of the simulation and keeps its disks.
func (f *Federation) Stop(ctx context.Context) error {
	if _, err := f.loadState(); err != nil {
		return err
	}
	names, err := f.listProcesses()
	if err != nil {
		return err
	}
	return f.killProcesses(ctx, names)
}

// RetryUntilSuccess returns nil once attempt does, or its last error when ctx ends.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	backoff := retry.Backoff{MinDelay: pollInterval, MaxDelay: 10 * pollInterval}
	var err error
	for range backoff.IterateAttempts(ctx) {
		if err = attempt(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: %w", context.Cause(ctx), err)
}
