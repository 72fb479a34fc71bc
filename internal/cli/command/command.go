// Package command holds what all subcommands share: global flags, output and flag types.
package command

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// Environment holds the global flags and the output streams.
type Environment struct {
	// ProfileDirectory is --profile, else FEDSTORE_PROFILE, else the default directory.
	ProfileDirectory string
	JSON             bool
	// Timeout bounds the time without progress.
	Timeout        time.Duration
	Stdout, Stderr io.Writer
	Host           host.Host
	Failures       *FailureList
}

// LoadNode reads the configuration of a node on this machine.
func (e *Environment) LoadNode(path string) (*config.Node, error) {
	node, err := config.LoadNode(path)
	if err == nil {
		node.Host = e.Host
	}
	return node, err
}

// OpenProfile opens the selected profile.
func (e *Environment) OpenProfile() (*profile.Profile, error) {
	return profile.OpenOnHost(e.Host, e.ProfileDirectory)
}

// WithTimeout bounds an operation that reports no progress by --timeout.
func (e *Environment) WithTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, e.Timeout)
}

// PrintJSON writes value as one line on standard output.
func (e *Environment) PrintJSON(value any) error {
	return json.NewEncoder(e.Stdout).Encode(value)
}

// PrintResult writes value under --json, and otherwise text and a line feed. The caller escapes
// users' text in text with EscapeText.
func (e *Environment) PrintResult(value any, text string) error {
	if e.JSON {
		return e.printWithFailures(value)
	}
	_, err := fmt.Fprintln(e.Stdout, text)
	return err
}

// RestrictOutputFile makes standard output unreadable to other users if it is redirected to a file.
// A command calls it before it prints a secret.
func (e *Environment) RestrictOutputFile() {
	if file, isFile := e.Stdout.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			_ = file.Chmod(0o600) // Under sudo the file belongs to the caller, whose umask then applies.
		}
	}
}

// PrintMessage writes one escaped line on standard error.
func (e *Environment) PrintMessage(format string, arguments ...any) {
	_, _ = fmt.Fprintln(e.Stderr, names.EscapeText(fmt.Sprintf(format, arguments...)))
}

// GetGroup returns the subcommand name of parent, and creates it if it is absent. A group only
// holds subcommands.
func GetGroup(parent *cobra.Command, name, summary string) *cobra.Command {
	for _, child := range parent.Commands() {
		if child.Name() == name {
			return child
		}
	}
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(group *cobra.Command, _ []string) error {
			return errcode.New(errcode.Invalid, "missing subcommand; see '%s --help'", group.CommandPath())
		},
	}
	parent.AddCommand(group)
	return group
}
