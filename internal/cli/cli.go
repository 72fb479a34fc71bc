// Package cli assembles the command tree and maps errors to exit codes.
package cli

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/cli/command"
)

// Run executes one command line and returns its exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	return RunOnHost(ctx, host.Host{}, arguments, stdout, stderr)
}

// RunOnHost is Run on machine.
func RunOnHost(ctx context.Context, machine host.Host, arguments []string, stdout, stderr io.Writer) int {
	environment := &command.Environment{Stdout: stdout, Stderr: stderr, Host: machine, Failures: &command.FailureList{}}
	root := &cobra.Command{
		Use:           "fedstore",
		Short:         "Publish research data in place, share it, and keep durable copies at partner sites",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&environment.ProfileDirectory, "profile", os.Getenv("FEDSTORE_PROFILE"), "profile directory (or FEDSTORE_PROFILE)")
	flags.BoolVar(&environment.JSON, "json", false, "print results as JSON")
	command.AddDurationFlag(flags, &environment.Timeout, "timeout", time.Minute, "longest time without progress")

	// Every error before a command starts is a usage error.
	started := false
	root.PersistentPreRunE = func(subcommand *cobra.Command, _ []string) error {
		if err := subcommand.ValidateRequiredFlags(); err != nil {
			return err
		}
		if err := subcommand.ValidateFlagGroups(); err != nil {
			return err
		}
		started = true
		return nil
	}
	for _, addCommands := range commandSets {
		addCommands(root, environment)
	}

	command.UseDecimalIntegers(root)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	subcommand, err := root.ExecuteContextC(ctx)
	environment.PrintRemainingFailures()
	if err == nil {
		return 0
	}
	if !started {
		err = errcode.New(errcode.Invalid, "%w; see '%s --help'", err, subcommand.CommandPath())
	}
	environment.PrintMessage("fedstore: %s", errcode.FormatLine(err))
	return errcode.GetExitCode(err)
}
