package researcher

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
)

type grantJSON struct {
	User    string      `json:"user"`
	Role    client.Role `json:"role"`
	Expires string      `json:"expires,omitempty"`
}

func (c commands) printProject(project client.Project) error {
	grants := []grantJSON{}
	lines := []string{"project:     " + project.Name, "owner:       " + project.Owner}
	if project.Frozen {
		lines = append(lines, "frozen:      true")
	}
	if len(project.Collections) > 0 {
		lines = append(lines, "collections: "+strings.Join(project.Collections, ", "))
	}
	for _, grant := range project.Grants {
		grants = append(grants, grantJSON{User: grant.User, Role: grant.Role, Expires: command.FormatTime(grant.Expiry)})
		lines = append(lines, "grant:       "+describeGrant(grant))
	}
	for i, line := range lines {
		lines[i] = names.EscapeText(line)
	}
	return c.PrintResult(map[string]any{
		"name": project.Name, "owner": project.Owner, "version": project.Version, "frozen": project.Frozen,
		"grants": grants, "collections": append([]string{}, project.Collections...),
	}, strings.Join(lines, "\n"))
}

func (c commands) newProjectCreateCommand() *cobra.Command {
	return c.newCommand("create PROJECT", "Create an empty project", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			project, err := user.CreateProject(ctx, arguments[0])
			if err != nil {
				return err
			}
			return c.printProject(project)
		})
}

func (c commands) newProjectShowCommand() *cobra.Command {
	return c.newCommand("show PROJECT", "Show a project's owner and grants", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			project, err := user.GetProject(ctx, arguments[0])
			if err != nil {
				return err
			}
			return c.printProject(project)
		})
}

func (c commands) printFileCount(verb, project string, fileCount uint64, err error) error {
	return c.printOutcome(err, fileCount > 0, map[string]any{"name": project, "file_count": fileCount},
		fmt.Sprintf("%s: %s %s", names.EscapeText(project), verb, formatCount(fileCount, "file")))
}

func (c commands) newProjectAddCommand() *cobra.Command {
	var listPath, collection string
	options := client.ItemOptions{ReportFailure: c.printFailure}
	add := c.newCommand("add PROJECT COLLECTION:PATH...", "Pin the current versions of files", cobra.MinimumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			operands, err := command.ReadOperands(arguments[1:], listPath)
			if err != nil {
				return err
			}
			targets := make([]client.Target, len(operands))
			for i, operand := range operands {
				if collection != "" {
					operand = strings.TrimSuffix(collection, ":") + ":" + operand
				}
				if targets[i], err = client.ParseTarget(operand); err != nil {
					return err
				}
			}
			fileCount, err := user.AddFiles(ctx, arguments[0], targets, options)
			return c.printFileCount("added", arguments[0], fileCount, err)
		})
	add.Flags().StringVar(&collection, "collection", "", "the collection of all operands, which are then paths as ls and find print them")
	addSnapshotFlags(add, &options.At, &options.SnapshotID)
	return command.AddFilesFromFlag(add, &listPath)
}

func (c commands) newProjectRemoveCommand() *cobra.Command {
	var listPath string
	return command.AddFilesFromFlag(c.newCommand("remove PROJECT COLLECTION/PATH...", "Revoke files", cobra.MinimumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			paths, err := command.ReadOperands(arguments[1:], listPath)
			if err != nil {
				return err
			}
			for i, path := range paths {
				// No name has a colon, so COLLECTION:PATH, as add takes it, is unambiguous.
				if collection, rest, found := strings.Cut(path, ":"); found && !strings.Contains(collection, "/") {
					path = collection + "/" + rest
				}
				cleaned, err := names.CleanPath(path)
				if err != nil {
					return err
				}
				paths[i] = string(cleaned)
			}
			fileCount, err := user.RemoveFiles(ctx, arguments[0], paths, client.ItemOptions{ReportFailure: c.printFailure})
			return c.printFileCount("removed", arguments[0], fileCount, err)
		}), &listPath)
}

func (c commands) newProjectUpdateCommand() *cobra.Command {
	return c.newCommand("update PROJECT", "Pin the newer versions of changed files", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			fileCount, err := user.UpdateFiles(ctx, arguments[0])
			return c.printFileCount("updated", arguments[0], fileCount, err)
		})
}

func (c commands) printManifestHash(ctx context.Context, user *client.Client, project string) error {
	fileCount, manifestHash, err := user.WriteManifest(ctx, project, io.Discard)
	if err != nil {
		return err
	}
	return c.PrintResult(map[string]any{"name": project, "file_count": fileCount, "manifest_hash": manifestHash},
		fmt.Sprintf("%s: %s, manifest hash %s", project, formatCount(fileCount, "file"), manifestHash))
}

func (c commands) newProjectFreezeCommand() *cobra.Command {
	return c.newCommand("freeze PROJECT", "Make the file list immutable and citable", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if err := user.FreezeProject(ctx, arguments[0]); err != nil {
				return err
			}
			return c.printManifestHash(ctx, user, arguments[0])
		})
}

func (c commands) newProjectManifestCommand() *cobra.Command {
	return c.newCommand("manifest PROJECT", "Print the file list for b3sum --check", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if c.JSON {
				return c.printManifestHash(ctx, user, arguments[0])
			}
			buffered := bufio.NewWriter(c.Stdout)
			var output io.Writer = buffered
			if isTerminal(c.Stdout) {
				output = lineEscaper{buffered}
			}
			if _, _, err := user.WriteManifest(ctx, arguments[0], output); err != nil {
				return err
			}
			return buffered.Flush()
		})
}

// lineEscaper escapes control characters. Each Write is one line.
type lineEscaper struct{ output io.Writer }

func (e lineEscaper) Write(line []byte) (int, error) {
	_, err := fmt.Fprintln(e.output, names.EscapeText(strings.TrimSuffix(string(line), "\n")))
	return len(line), err
}
