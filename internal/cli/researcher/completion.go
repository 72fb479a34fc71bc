package researcher

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/names"
)

const (
	// completionTimeout keeps the shell responsive when the federation is unreachable.
	completionTimeout = 2 * time.Second
	// maxCompletionCount bounds the candidates from one directory.
	maxCompletionCount = 1000
)

// completeArgument completes the argument that the command's usage line names at its position.
func (c commands) completeArgument(subcommand *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	placeholders := strings.Fields(subcommand.Use)[1:]
	if len(placeholders) == 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	placeholder := placeholders[len(placeholders)-1]
	if len(arguments) < len(placeholders) {
		placeholder = placeholders[len(arguments)]
	} else if !strings.HasSuffix(placeholder, "...") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	if strings.HasSuffix(placeholder, "DIR") {
		return nil, cobra.ShellCompDirectiveFilterDirs
	}
	user, err := client.Open(c.ProfileDirectory, client.Options{Timeout: completionTimeout})
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer user.Close()
	ctx, cancel := context.WithTimeout(subcommand.Context(), completionTimeout)
	defer cancel()
	var candidates []string
	if name, pathPrefix, found := strings.Cut(prefix, ":"); found {
		candidates = completePath(ctx, user, name, pathPrefix)
	} else {
		candidates = completeName(ctx, user, placeholder, prefix)
	}
	if len(candidates) == 1 && !strings.HasSuffix(candidates[0], "/") && !strings.HasSuffix(candidates[0], ":") {
		return candidates, cobra.ShellCompDirectiveNoFileComp
	}
	return candidates, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
}

func completeName(ctx context.Context, user *client.Client, placeholder, prefix string) (candidates []string) {
	collections, projects, _ := user.ListNames(ctx) // An error leaves no candidates.
	add := func(kind, name string) {
		if (strings.Contains(placeholder, "NAME") || strings.Contains(placeholder, kind)) && strings.HasPrefix(name, prefix) {
			if index := strings.IndexAny(placeholder, ":/"); index >= 0 {
				name += placeholder[index : index+1]
			}
			candidates = append(candidates, name)
		}
	}
	for _, collection := range collections {
		add("COLLECTION", collection.Name)
	}
	for _, project := range projects {
		add("PROJECT", project.Name)
	}
	return candidates
}

func completePath(ctx context.Context, user *client.Client, name, prefix string) (candidates []string) {
	directory, _ := path.Split(prefix)
	for entry, err := range user.List(ctx, client.Target{Name: name, Path: strings.TrimSuffix(directory, "/")}, client.ListOptions{}) {
		if err != nil || len(candidates) == maxCompletionCount {
			break
		}
		// The completion protocol cannot carry control characters.
		if strings.HasPrefix(entry.Path, prefix) && names.EscapeText(entry.Path) == entry.Path {
			candidates = append(candidates, name+":"+formatPath(entry))
		}
	}
	return candidates
}
