package regressions

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// fixture runs commands with one profile. Each case has its own collection and project, for which the words "survey"
// and "study" stand in a command line.
type fixture struct {
	*simtest.Federation
	t                   *testing.T
	site, profile       string
	collection, project string
}

func newFixture(t *testing.T, federation *simtest.Federation) fixture {
	return fixture{Federation: federation, t: t, collection: "survey", project: "study"}.asUser(ownerSite)
}

// withSuffix returns a fixture with another collection and project.
func (f fixture) withSuffix(suffix any) fixture {
	f.collection, f.project = fmt.Sprint(f.collection, "-", suffix), fmt.Sprint(f.project, "-", suffix)
	return f
}

func (f fixture) asUser(site string) fixture {
	f.site, f.profile = site, f.GetUserProfile(site)
	return f
}

func (f fixture) asAdmin(site string) fixture {
	f.site, f.profile = site, f.GetAdminProfile(site)
	return f
}

// expandLine splits line at spaces, substitutes the names, and appends literals unchanged.
func (f fixture) expandLine(line string, literals []any) []string {
	arguments := strings.Fields(strings.NewReplacer("survey", f.collection, "study", f.project).Replace(line))
	for _, literal := range literals {
		arguments = append(arguments, fmt.Sprint(literal))
	}
	return arguments
}

// tryCommand accepts any exit code.
func (f fixture) tryCommand(line string, literals ...any) sim.CommandResult {
	result, _ := f.RunCommand(f.t.Context(), f.profile, f.expandLine(line, literals)...)
	return result
}

// runCommand requires exit code 0, and returns standard output.
func (f fixture) runCommand(line string, literals ...any) string {
	f.t.Helper()
	return string(f.RequireExit(f.t, 0, f.profile, f.expandLine(line, literals)...).Stdout)
}

func (f fixture) runCommands(lines ...string) {
	f.t.Helper()
	for _, line := range lines {
		f.runCommand(line)
	}
}

// requireExit returns standard error.
func (f fixture) requireExit(expectedCode int, line string, literals ...any) string {
	f.t.Helper()
	return string(f.RequireExit(f.t, expectedCode, f.profile, f.expandLine(line, literals)...).Stderr)
}

func (f fixture) retryCommand(line string, literals ...any) {
	f.t.Helper()
	simtest.WaitUntil(f.t, func() error {
		_, err := f.RunCommand(f.t.Context(), f.profile, f.expandLine(line, literals)...)
		return err
	})
}

func (f fixture) requireOutput(expected, line string, literals ...any) {
	f.t.Helper()
	require.Equal(f.t, expected, f.runCommand(line, literals...), line)
}

func listRows[T any](f fixture, line string, literals ...any) []T {
	f.t.Helper()
	return simtest.DecodeLines[T](f.t, f.RequireExit(f.t, 0, f.profile, f.expandLine(line+" --json", literals)...))
}

func decodeOutput[T any](f fixture, line string, literals ...any) (output T) {
	f.t.Helper()
	require.NoError(f.t, f.RunJSON(f.t.Context(), f.profile, &output, f.expandLine(line, literals)...))
	return output
}

// backgroundCommand has its result once done is closed.
type backgroundCommand struct {
	t         *testing.T
	interrupt context.CancelFunc
	done      chan struct{}
	result    sim.CommandResult
}

func (f fixture) startCommand(line string, literals ...any) *backgroundCommand {
	return f.startCommandInContext(f.t.Context(), line, literals...)
}

func (f fixture) startCommandInContext(ctx context.Context, line string, literals ...any) *backgroundCommand {
	ctx, cancel := context.WithCancel(ctx)
	command := &backgroundCommand{t: f.t, interrupt: cancel, done: make(chan struct{})}
	go func() {
		defer close(command.done)
		command.result, _ = f.RunCommand(ctx, f.profile, f.expandLine(line, literals)...)
	}()
	return command
}

func (c *backgroundCommand) isRunning() bool {
	select {
	case <-c.done:
		return false
	default:
		return true
	}
}

func (c *backgroundCommand) waitForResult() sim.CommandResult {
	<-c.done
	return c.result
}

func (c *backgroundCommand) requireExit(expectedCode int) {
	c.t.Helper()
	result := c.waitForResult()
	require.Equal(c.t, expectedCode, result.ExitCode, "%s", result.Stderr)
}

// pollUntil fails the test unless isSatisfied, which it calls at each interval, becomes true within timeout.
func (f fixture) pollUntil(interval, timeout time.Duration, condition string, isSatisfied func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(interval) {
		require.True(f.t, time.Now().Before(deadline), "timeout of %s: expected that %s", timeout, condition)
	}
}

func (f fixture) waitUntil(condition string, isSatisfied func() bool) {
	f.t.Helper()
	f.pollUntil(time.Second, simtest.Timeout, condition, isSatisfied)
}

// catchMoment is waitUntil for a state that lasts for one round trip.
func (f fixture) catchMoment(condition string, isSatisfied func() bool) {
	f.t.Helper()
	f.pollUntil(10*time.Millisecond, time.Minute, condition, isSatisfied)
}

// checkThroughout calls check once a second for duration.
func checkThroughout(duration time.Duration, check func()) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
		check()
	}
}
