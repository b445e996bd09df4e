package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/model/wire"
)

func init() {
	// The Go command stamps the module's version: a tag, or the commit's time and hash.
	version := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		version = info.Main.Version
	}
	platform := runtime.GOOS + "/" + runtime.GOARCH
	var asJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Say which build this is",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if asJSON {
				return printJSON(cmd.OutOrStdout(), map[string]any{
					"version": version, "go": runtime.Version(), "platform": platform, "release": wire.Release, "frame_format": wire.Format,
				})
			}
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "cairn", version, runtime.Version(), platform, "release", wire.Release)
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	rootCommand.Version = version
	rootCommand.AddCommand(command)
}
