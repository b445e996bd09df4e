//go:build !linux

package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"example.com/cairn/client"
)

// What a device promises rests on Linux's disks and sockets. Other systems get the office's commands and the client's.
var errNeedsLinux = badInput(errors.New("only Linux runs a device or the lab, or opens a data folder; from here, reach a running device with --node"))

func init() {
	nodeCommand := &cobra.Command{Use: "node"}
	for _, command := range []*cobra.Command{nodeCommand, labCommand} {
		command.Hidden, command.DisableFlagParsing, command.Args = true, true, cobra.ArbitraryArgs
		command.RunE = func(*cobra.Command, []string) error { return errNeedsLinux }
	}
	rootCommand.AddCommand(nodeCommand)
}

func (*stoppedDevice) importFrom(io.Reader, io.Writer) (client.Imported, error) {
	return client.Imported{}, errNeedsLinux
}

func (*stoppedDevice) exportTo(io.Writer, client.Filter, io.Writer) error { return errNeedsLinux }

func startPulse() {}
func stopPulse()  {}
