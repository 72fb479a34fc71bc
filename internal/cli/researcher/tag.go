package researcher

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// tagValue is the value of --tag. It refuses the empty string, which would select the current version.
type tagValue string

func (v *tagValue) String() string { return string(*v) }

func (v *tagValue) Type() string { return "TAG" }

func (v *tagValue) Set(text string) error {
	*v = tagValue(text)
	return names.ValidateTag(text)
}

func addTagFlag(subcommand *cobra.Command, tag *string) *cobra.Command {
	subcommand.Flags().Var((*tagValue)(tag), "tag", "use this tagged version of the project")
	return subcommand
}

func (c commands) addHoldFlags(subcommand *cobra.Command, options *client.HoldOptions) *cobra.Command {
	options.ReportFailure = c.printFailure
	subcommand.Flags().BoolVar(&options.AllowUnprotected, "allow-unprotected", false,
		"accept files without a durable copy, which are lost once their originals change")
	return subcommand
}

func (c commands) printTag(tag client.Tag) error {
	created := command.FormatTime(tag.Time)
	return c.PrintResult(
		map[string]any{"tag": tag.Name, "time": created, "file_count": tag.FileCount, "manifest_hash": tag.ManifestHash},
		fmt.Sprintf("%s  %s  %s, manifest hash %s",
			names.EscapeText(tag.Name), created, formatCount(tag.FileCount, "file"), tag.ManifestHash))
}

func (c commands) newProjectTagCommand() *cobra.Command {
	var options client.HoldOptions
	var isDeletion bool
	const summary = "Name the current version and hold its copies; without TAG, list the tags"
	subcommand := c.newCommand("tag PROJECT [TAG]", summary, cobra.RangeArgs(1, 2),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			project := arguments[0]
			switch {
			case len(arguments) == 1 && isDeletion:
				return errcode.New(errcode.Invalid, "--delete needs the TAG to delete")
			case len(arguments) == 1:
				tags, err := user.ListTags(ctx, project)
				for i := 0; i < len(tags) && err == nil; i++ {
					err = c.printTag(tags[i])
				}
				return err
			case isDeletion:
				if err := user.DeleteTag(ctx, project, arguments[1]); err != nil {
					return err
				}
				return c.PrintResult(map[string]any{"tag": arguments[1]}, project+": deleted tag "+arguments[1])
			}
			tag, err := user.CreateTag(ctx, project, arguments[1], options)
			if err != nil {
				return err
			}
			return c.printTag(tag)
		})
	subcommand.Flags().BoolVar(&isDeletion, "delete", false, "delete the tag, and end the holds that only it needs")
	return c.addHoldFlags(subcommand, &options)
}

func (c commands) newProjectDiffCommand() *cobra.Command {
	const summary = "List the paths that differ between a tag and another tag, or the current version"
	return c.newCommand("diff PROJECT TAG [TAG]", summary, cobra.RangeArgs(2, 3),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			var tags [2]string
			for i, tag := range arguments[1:] {
				if err := (*tagValue)(&tags[i]).Set(tag); err != nil {
					return err
				}
			}
			return c.printDifferences(user.DiffProject(ctx, arguments[0], tags[0], tags[1]))
		})
}

func describeServingProject(project client.ServingProject) string {
	var versions []string
	if project.Current && project.Frozen {
		versions = append(versions, "frozen")
	} else if project.Current {
		versions = append(versions, "current version")
	}
	for _, tag := range project.Tags {
		versions = append(versions, "tag "+tag)
	}
	return names.EscapeText(fmt.Sprintf("%s of %s (%s)", project.Name, project.Owner, strings.Join(versions, ", ")))
}

func (c commands) newProjectListCommand() *cobra.Command {
	return c.newTargetCommand("list COLLECTION:PATH", "List the projects and tags that serve files of your collection", 1,
		func(ctx context.Context, user *client.Client, target client.Target, _ []string) error {
			projects, err := user.ListServingProjects(ctx, target, client.ServingOptions{})
			for i := 0; i < len(projects) && err == nil; i++ {
				project := projects[i]
				err = c.PrintResult(map[string]any{
					"name": project.Name, "owner": project.Owner, "frozen": project.Frozen, "current": project.Current,
					"tags": append([]string{}, project.Tags...),
				}, describeServingProject(project))
			}
			return err
		})
}

// printServingProjects tells a collection's owner which projects can still read files within target.
// The command that calls it has taken effect, so a failure is only a message.
func (c commands) printServingProjects(
	ctx context.Context, user *client.Client, target client.Target, options client.ServingOptions,
) {
	projects, err := user.ListServingProjects(ctx, target, options)
	if err != nil {
		c.PrintMessage("Projects may still serve files of %s; they could not be listed: %v", target.Name, err)
	}
	for _, project := range projects {
		c.PrintMessage("Project %s still serves files such as %q. Withdraw them with 'fedstore project remove %s PATH'.",
			describeServingProject(project), target.Name+"/"+project.FirstPath, project.Name)
	}
}

// listOtherTags returns the tags of project other than omittedTag. It follows a withdrawal that has taken
// effect, so a failure is only a message.
func (c commands) listOtherTags(ctx context.Context, user *client.Client, project, omittedTag string) []string {
	tags, err := user.ListTags(ctx, project)
	if err != nil {
		c.PrintMessage("Other tags of %s may still serve the files; they could not be listed: %v", project, err)
	}
	var tagNames []string
	for _, tag := range tags {
		if tag.Name != omittedTag {
			tagNames = append(tagNames, tag.Name)
		}
	}
	return tagNames
}

// printKeepingTags follows a command that left the tags with tagNames unchanged.
func (c commands) printKeepingTags(project string, tagNames []string) {
	if len(tagNames) > 0 {
		c.PrintMessage("These tags keep their own versions of the files: %s. "+
			"Withdraw one with 'fedstore project remove %s --tag TAG PATH'.", strings.Join(tagNames, ", "), project)
	}
}
