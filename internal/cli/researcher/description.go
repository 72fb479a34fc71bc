package researcher

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func getProjectGroup(root *cobra.Command) *cobra.Command {
	return command.GetGroup(root, "project", "Build projects from specific files")
}

func (c commands) addDescriptionCommands(root *cobra.Command) {
	root.AddCommand(c.newSearchCommand())
	getProjectGroup(root).AddCommand(c.newProjectDescribeCommand(), c.newProjectCiteCommand(), c.newProjectDeleteCommand())
}

func toDescriptionJSON(project client.DescribedProject) map[string]any {
	return map[string]any{
		"name": project.Name, "owner": project.Owner, "title": project.Title, "abstract": project.Abstract,
		"creators": append([]string{}, project.Creators...), "keywords": append([]string{}, project.Keywords...),
		"license": project.License, "doi": project.DOI, "listed": project.Listed, "readable": project.IsReadable,
	}
}

func (c commands) printDescription(project client.DescribedProject) error {
	var tags []string
	for _, tag := range project.Tags {
		tags = append(tags, tag.Name)
	}
	var lines []string
	for _, field := range [][2]string{
		{"project", project.Name}, {"owner", project.Owner}, {"title", project.Title}, {"creators", strings.Join(project.Creators, "; ")},
		{"keywords", strings.Join(project.Keywords, "; ")}, {"license", project.License}, {"doi", project.DOI},
		{"listed", strconv.FormatBool(project.Listed)}, {"tags", strings.Join(tags, ", ")},
	} {
		if field[1] != "" {
			lines = append(lines, fmt.Sprintf("%-9s %s", field[0]+":", field[1]))
		}
	}
	if project.Abstract != "" {
		lines = append(append(lines, ""), strings.Split(project.Abstract, "\n")...)
	}
	for i, line := range lines {
		lines[i] = names.EscapeText(line)
	}
	return c.PrintResult(toDescriptionJSON(project), strings.Join(lines, "\n"))
}

// getIfChanged returns value if the command line has set the flag with name, and otherwise nil.
func getIfChanged[Value any](subcommand *cobra.Command, name string, value *Value) *Value {
	if subcommand.Flags().Changed(name) {
		return value
	}
	return nil
}

func (c commands) newProjectDescribeCommand() *cobra.Command {
	var values client.Description
	var describe *cobra.Command
	describe = c.newCommand("describe PROJECT", "Set or show a project's description", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) (err error) {
			for _, terms := range []*[]string{&values.Creators, &values.Keywords} {
				*terms = slices.DeleteFunc(*terms, func(term string) bool { return term == "" })
			}
			change := client.DescriptionChange{
				Title: getIfChanged(describe, "title", &values.Title), Abstract: getIfChanged(describe, "abstract", &values.Abstract),
				License: getIfChanged(describe, "license", &values.License), DOI: getIfChanged(describe, "doi", &values.DOI),
				Creators: getIfChanged(describe, "creator", &values.Creators), Keywords: getIfChanged(describe, "keyword", &values.Keywords),
				Listed: getIfChanged(describe, "listed", &values.Listed),
			}
			var project client.DescribedProject
			if change == (client.DescriptionChange{}) {
				project, err = user.GetDescription(ctx, arguments[0])
			} else {
				project, err = user.DescribeProject(ctx, arguments[0], change)
			}
			if err != nil {
				return err
			}
			return c.printDescription(project)
		})
	describe.Long = "Set or show a project's description. A field that no flag names keeps its value, and an empty value clears it."
	flags := describe.Flags()
	flags.StringVar(&values.Title, "title", "", "the title")
	flags.StringVar(&values.Abstract, "abstract", "", "a summary of up to 4,000 bytes")
	flags.StringArrayVar(&values.Creators, "creator", nil, "a person as 'Family, Given', or an organization, in {braces} if it has a comma; repeat it for each")
	flags.StringArrayVar(&values.Keywords, "keyword", nil, "a keyword; repeat it for each")
	flags.StringVar(&values.License, "license", "", "an SPDX identifier such as CC-BY-4.0")
	flags.StringVar(&values.DOI, "doi", "", "a DOI that is registered for the project")
	flags.BoolVar(&values.Listed, "listed", false, "show the description, but no file, to every user of the federation; --listed=false ends that")
	return describe
}

func (c commands) newSearchCommand() *cobra.Command {
	return c.newCommand("search TEXT...", "Search the descriptions of the listed projects and of your own", cobra.MinimumNArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			projects, matchCount, err := user.SearchProjects(ctx, strings.Join(arguments, " "))
			for i := 0; i < len(projects) && err == nil; i++ {
				project := projects[i]
				text := strings.TrimSpace(fmt.Sprintf("%-24s  %-24s  %s", project.Name, project.Owner, project.Title))
				err = c.PrintResult(toDescriptionJSON(project), names.EscapeText(text))
			}
			if matchCount > len(projects) {
				c.PrintMessage("these are the best %d of %d matches; add a word to narrow the search", len(projects), matchCount)
			}
			return err
		})
}

func (c commands) newProjectCiteCommand() *cobra.Command {
	var tag, format string
	cite := addTagFlag(c.newCommand("cite PROJECT", "Print the citation of a tag", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			if tag == "" {
				return errcode.New(errcode.Invalid, "a citation names one version: pass --tag")
			}
			project, err := user.GetDescription(ctx, arguments[0])
			if err != nil {
				return err
			}
			citation, err := project.GetCitation(tag)
			if err != nil {
				return err
			}
			text, err := citation.Format(client.CitationFormat(format))
			if err != nil {
				return err
			}
			value := map[string]any{"name": project.Name, "tag": tag, "format": format, "citation": text}
			return c.PrintResult(value, strings.TrimSuffix(text, "\n")) // A description has no control character.
		}), &tag)
	cite.Flags().StringVar(&format, "format", string(client.FormatBibTeX), "bibtex, or datacite for the XML that registers a DOI")
	return cite
}

func (c commands) newProjectDeleteCommand() *cobra.Command {
	var allowsFrozen bool
	deletion := c.newCommand("delete PROJECT", "Delete a project with its grants, guests and tags; its collections stay", cobra.ExactArgs(1),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			deleteProject := user.DeleteProject
			if allowsFrozen {
				deleteProject = user.DeleteFrozenProject
			}
			if err := deleteProject(ctx, arguments[0]); err != nil {
				return err
			}
			return c.PrintResult(map[string]any{"name": arguments[0]}, "deleted project "+arguments[0])
		})
	deletion.Flags().BoolVar(&allowsFrozen, "allow-frozen", false, "delete it even if it is frozen, after which its copies can be released")
	return deletion
}
