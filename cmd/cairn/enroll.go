package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/identity"
	"example.com/cairn/internal/item"
)

func init() {
	var incident, out string
	command := &cobra.Command{
		Use:   "enroll DEVICE --incident DIR --out FILE",
		Short: "Make one device's identity file",
		Long:  "Make one device's identity file. This works offline, and at any time during an incident.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := item.CheckOwner(args[0]); err != nil {
				return badInput(err)
			}
			if _, err := identity.LoadIncident(incident); err != nil {
				return badInput(fmt.Errorf("--incident must be a folder made by \"cairn incident new\": %w", err))
			}
			id, err := identity.EnrollInto(incident, args[0], out, rand.Reader)
			if errors.Is(err, identity.ErrTaken) || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
				return badInput(err)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Enrolled %q in incident %q: %s\n", id.Device, id.Incident, out)
			}
			return err
		},
	}
	command.Flags().StringVar(&incident, "incident", "", "the incident's folder")
	command.Flags().StringVar(&out, "out", "", "the identity file to make")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("incident"), command.MarkFlagRequired("out")))
	rootCommand.AddCommand(command)
}
