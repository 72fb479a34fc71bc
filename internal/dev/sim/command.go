package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// CommandResult is the outcome of one fedstore command.
type CommandResult struct {
	Stdout, Stderr []byte
	ExitCode       int
	CPUTime        time.Duration
}

// NewCommand returns an unstarted fedstore command that acts as profile.
func (f *Federation) NewCommand(ctx context.Context, profile string, arguments ...string) *exec.Cmd {
	line := f.getCommandLine(filepath.Base(profile), append([]string{"--profile", profile}, arguments...))
	return exec.CommandContext(ctx, line[0], line[1:]...)
}

// RunCommand runs fedstore as profile. The result is set also when the exit code is not 0, which
// is an error.
func (f *Federation) RunCommand(ctx context.Context, profile string, arguments ...string) (CommandResult, error) {
	var stdout, stderr bytes.Buffer
	var result CommandResult
	var err error
	if f.Backend != nil {
		site := f.findSiteOf(filepath.Base(profile))
		result.ExitCode = f.Backend.RunCommand(ctx, site, append([]string{"--profile", profile}, arguments...), &stdout, &stderr)
		if result.ExitCode != 0 {
			err = fmt.Errorf("exit status %d", result.ExitCode)
		}
	} else {
		process := f.NewCommand(ctx, profile, arguments...)
		process.Stdout, process.Stderr = &stdout, &stderr
		err = process.Run()
		if result.ExitCode = process.ProcessState.ExitCode(); process.ProcessState != nil {
			result.CPUTime = process.ProcessState.UserTime() + process.ProcessState.SystemTime()
		}
	}
	result.Stdout, result.Stderr = stdout.Bytes(), stderr.Bytes()
	if err != nil {
		return result, fmt.Errorf("'fedstore %s': %w: %.2000s", strings.Join(arguments, " "), err, bytes.TrimSpace(result.Stderr))
	}
	return result, nil
}

// RunJSON runs fedstore with --json as profile, and decodes the one object that it prints.
func (f *Federation) RunJSON(ctx context.Context, profile string, output any, arguments ...string) error {
	result, err := f.RunCommand(ctx, profile, append([]string{"--json"}, arguments...)...)
	if err != nil {
		return err
	}
	return result.DecodeJSON(output)
}

// GetLastSnapshotTime returns the time of the last snapshot of collection, which the user of site owns. It is on the
// federation's clock, which may differ from the caller's.
func (f *Federation) GetLastSnapshotTime(ctx context.Context, site, collection string) (lastTime time.Time, _ error) {
	result, err := f.RunCommand(ctx, f.GetUserProfile(site), "snapshot", "list", collection, "--json")
	if err != nil {
		return lastTime, err
	}
	for line := range bytes.Lines(result.Stdout) {
		var snapshot struct{ Time time.Time }
		if err := json.Unmarshal(line, &snapshot); err != nil {
			return lastTime, fmt.Errorf("decode snapshot %.200q: %w", line, err)
		}
		if snapshot.Time.After(lastTime) {
			lastTime = snapshot.Time
		}
	}
	if lastTime.IsZero() {
		return lastTime, fmt.Errorf("collection %q has no snapshot", collection)
	}
	return lastTime, nil
}

// DecodeJSON decodes the one object on standard output.
func (r CommandResult) DecodeJSON(output any) error {
	if err := json.Unmarshal(r.Stdout, output); err != nil {
		return fmt.Errorf("decode output %.200q: %w", r.Stdout, err)
	}
	return nil
}
