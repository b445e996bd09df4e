// Command cairn runs a device, talks to one, and hosts the lab.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Exit codes, which scripts rely on.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitUnreachable = 3
	exitUnconfirmed = 4
	exitDeleted     = 5
)

// exitError gives an error an exit code other than exitFailed.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

// badInput marks err as the fault of the command line or of a file named on it.
func badInput(err error) error { return exitError{exitUsage, err} }

// blameInput marks err as bad input if it is of that kind.
func blameInput(err, kind error) error {
	if errors.Is(err, kind) {
		return badInput(err)
	}
	return err
}

// Each command's file adds it to one of these.
var (
	rootCommand = &cobra.Command{
		Use:           "cairn",
		Short:         "Shared maps and notes for crews whose radios form their own network",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	labCommand = &cobra.Command{
		Use:   "lab",
		Short: "Play, check and compare whole districts of devices",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
)

func main() {
	// Go would end a panic with exitUsage, after which no service manager should restart a node. This makes it SIGABRT.
	debug.SetTraceback("crash")
	os.Exit(run())
}

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	accepted := false
	rootCommand.AddCommand(labCommand)
	rootCommand.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), refuseEmptyFlags(cmd), refuseRepeatedFlags(cmd, os.Args[1:]), cmd.ValidateFlagGroups())
		if accepted = err == nil; cmd.Parent() == labCommand {
			startPulse()
		}
		return err
	}
	command, err := rootCommand.ExecuteContextC(ctx)
	if accepted { // a run that has broken a promise fails, and its records matter most
		err = cmp.Or(err, syncLabResults(command))
	}
	if stopPulse(); err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "cairn:", asText(err.Error()))
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	if !accepted {
		fmt.Fprintf(os.Stderr, "Usage: %s\n\"%s --help\" says more.\n", command.UseLine(), command.CommandPath())
		return exitUsage
	}
	return exitFailed
}

// refuseEmptyFlags keeps an unset shell variable from standing for the working folder, or for doing without a file.
func refuseEmptyFlags(cmd *cobra.Command) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		_, required := flag.Annotations[cobra.BashCompOneRequiredFlag]
		if kind, _ := pflag.UnquoteUsage(flag); (required || slices.Contains([]string{"file", "folder", "dir"}, strings.ToLower(kind))) && flag.Value.String() == "" {
			err = fmt.Errorf("--%s is empty", flag.Name)
		}
	})
	return err
}
