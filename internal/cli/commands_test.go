package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/cli/command"
)

func TestReferenceListsEveryCommand(t *testing.T) {
	root := &cobra.Command{Use: "fedstore"}
	for _, addCommands := range commandSets {
		addCommands(root, &command.Environment{})
	}
	expected := []string{"completion", "sim"} // Cobra adds the first, and the second has its own page.
	for _, child := range root.Commands() {
		if !child.HasSubCommands() {
			expected = append(expected, child.Name())
		} else if child.Name() != "sim" {
			for _, grandchild := range child.Commands() {
				expected = append(expected, child.Name()+" "+grandchild.Name())
			}
		}
	}
	reference, err := os.ReadFile("../../docs/reference/commands.md")
	require.NoError(t, err)
	var actual []string
	for _, row := range regexp.MustCompile("(?m)^\\| `([a-z][^`]*)`").FindAllStringSubmatch(string(reference), -1) {
		found, _, err := root.Find(strings.Fields(row[1]))
		if err != nil {
			actual = append(actual, strings.Fields(row[1])[0])
		} else {
			actual = append(actual, strings.TrimPrefix(found.CommandPath(), "fedstore "))
		}
	}
	require.ElementsMatch(t, expected, actual)
}
