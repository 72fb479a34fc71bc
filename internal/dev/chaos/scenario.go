package chaos

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fedstore/fedstore/internal/dev/chaos/history"
)

// A scenario replaces the random load and faults. It uses only the command line, so it also runs on a
// released binary.
var scenarios = map[string]func(*campaign, context.Context) error{
	history.OppositeCommandsScenario: (*campaign).runOppositeCommands,
	history.DeparturesScenario:       (*campaign).runDepartures,
	history.RebalancingScenario:      (*campaign).runRebalancing,
}

// ValidateScenario returns an error unless name is a value for Options.Scenario.
func ValidateScenario(name string) error {
	if scenarios[name] == nil {
		return fmt.Errorf("expected %s, %s or %s", history.OppositeCommandsScenario, history.DeparturesScenario, history.RebalancingScenario)
	}
	return nil
}

const scenarioFileName, scenarioFileSize = "file", 100_000

// writeScenarioFile creates the directory of collection, with one file.
func (c *campaign) writeScenarioFile(collection string) (directory, hash string, _ error) {
	directory, data := filepath.Join(c.getDataRoot(), collection), generateBytes(c.newRandom(collection), scenarioFileSize)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", "", err
	}
	return directory, c.contents.addVersion(data), os.WriteFile(filepath.Join(directory, scenarioFileName), data, 0o644)
}

// retryCommands runs the commands in order as site's user, each until it succeeds.
func (c *campaign) retryCommands(ctx context.Context, site string, commands ...[]string) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var steps []func() error
	for _, arguments := range commands {
		steps = append(steps, func() error { return c.runUserCommand(ctx, site, addTimeout(arguments, writeTimeout)...) })
	}
	return retrySteps(ctx, steps...)
}

func addTimeout(arguments []string, timeout time.Duration) []string {
	return append([]string{"--timeout", timeout.String()}, arguments...)
}

// readHash returns the hash of the output of 'cat' as site's user.
func (c *campaign) readHash(ctx context.Context, site string, arguments ...string) (string, error) {
	arguments = addTimeout(append([]string{"cat"}, arguments...), writeTimeout)
	result, err := c.federation.RunCommand(ctx, c.federation.GetUserProfile(site), arguments...)
	if err != nil {
		return "", commandError{err, result.ExitCode}
	}
	return computeHash(result.Stdout), nil
}
