package cli

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/cli/command"
)

func TestExamplesOfTheManualNameOnlyExistingCommandsAndFlags(t *testing.T) {
	root := &cobra.Command{Use: "fedstore"}
	for _, addCommands := range commandSets {
		addCommands(root, &command.Environment{})
	}
	blockPattern := regexp.MustCompile("(?s)```sh\n(.*?)```")
	commandPattern := regexp.MustCompile(`(?m)(?:^ *|^bin/|\| |&& )fedstore ([a-z][^|&#>;)\n]*)`)
	globalFlags := []string{"profile", "json", "timeout", "help"}
	repository, exampleCount := os.DirFS("../.."), 0
	pages, err := fs.Glob(repository, "docs/*/*.md")
	require.NoError(t, err)
	for _, page := range append(pages, "README.md") {
		text, err := fs.ReadFile(repository, page)
		require.NoError(t, err)
		for _, block := range blockPattern.FindAllStringSubmatch(strings.ReplaceAll(string(text), "\\\n", ""), -1) {
			for _, example := range commandPattern.FindAllStringSubmatch(block[1], -1) {
				exampleCount++
				words := strings.Fields(example[1])
				found, _, err := root.Find(words)
				if !assert.NoError(t, err, "%s: %s", page, example[1]) || !assert.False(t, found.HasSubCommands(), "%s: %s", page, example[1]) {
					continue
				}
				for _, word := range words {
					if flag, isFlag := strings.CutPrefix(word, "--"); isFlag {
						if name, _, _ := strings.Cut(flag, "="); found.Flag(name) == nil {
							assert.Contains(t, globalFlags, name, "%s: %s", page, example[1])
						}
					}
				}
			}
		}
	}
	require.Greater(t, exampleCount, 100)
}
