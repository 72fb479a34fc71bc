package system

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/cli"
	"github.com/fedstore/fedstore/test/virtual"
)

// readOnlyCommands change nothing in a federation, apart from its audit log. An entry covers its subcommands.
var readOnlyCommands = []string{
	"agent list", "audit", "cat", "completion", "core status", "disk list", "fetch", "find", "fsck", "help", "ls", "project check", "project diff",
	"project list", "project manifest", "project show", "restore status", "site export", "site list", "site requests", "snapshot diff", "snapshot list",
	"stat", "status", "stripe list", "user list", "version", "whoami",
	"group list", "guest list", "group show", "project cite", "search",
	"du", "usage", "verify",
	"job list", "job wait",
	// These derive a secret from the profile.
	"console", "s3 credentials", "s3 profile",
	// These create a federation or run its nodes.
	"bench", "demo", "init", "serve", "sim",
}

var subcommandPattern = regexp.MustCompile(`(?m)^  ([a-z][a-z0-9-]*) `)

// listCommands returns the leaves of the command tree beneath parent, as --help shows it.
func listCommands(t *testing.T, parent string) (leaves []string) {
	var output bytes.Buffer
	require.Zero(t, cli.Run(t.Context(), append(strings.Fields(parent), "--help"), &output, &output), parent)
	_, section, hasSubcommands := strings.Cut(output.String(), "Available Commands:\n")
	if !hasSubcommands || slices.Contains(readOnlyCommands, parent) {
		return []string{parent}
	}
	section, _, _ = strings.Cut(section, "\n\n")
	for _, match := range subcommandPattern.FindAllStringSubmatch(section, -1) {
		leaves = append(leaves, listCommands(t, strings.TrimSpace(parent+" "+match[1]))...)
	}
	return leaves
}

func TestEveryCommandIsReadOnlyOrInTheModel(t *testing.T) {
	classified := slices.Clone(readOnlyCommands)
	for _, registered := range actions {
		classified = append(classified, registered.commands...)
	}
	require.ElementsMatch(t, listCommands(t, ""), classified, "list A is the command tree; docs/testing/model-test.md says how to add a command")
}

// TestEveryCommandSucceeds runs each action without a fault, so that none is listed and never takes effect.
func TestEveryCommandSucceeds(t *testing.T) {
	t.Parallel()
	const partCount, maxAttemptCount = 2, 20
	for part := range partCount {
		t.Run(fmt.Sprint("part", part), func(t *testing.T) {
			t.Parallel()
			runWorld(t, false, func(w *world) {
				w.createInitialData()
				setupCount := len(virtual.ListSuccessfulCommands(w.Federation))
				hasNeverSucceeded := func(command string) bool {
					lines := virtual.ListSuccessfulCommands(w.Federation)[setupCount:]
					return !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line+" ", " "+command+" ") })
				}
				for index, name := range slices.Sorted(maps.Keys(actions)) {
					for seed := 0; index%partCount == part && slices.ContainsFunc(actions[name].commands, hasNeverSucceeded); seed++ {
						w.requireThat(seed < maxAttemptCount, "one of %q has not succeeded", actions[name].commands)
						w.recordEvent("step %d of %s", seed, name)
						w.runStep(step{Action: name, Seed: seed})
						w.runStep(step{Action: "user enable"})
						w.runStep(step{Action: "publish again"})
					}
				}
			})
		})
	}
}
