package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/model/identity"
)

func init() {
	var out string
	create := &cobra.Command{
		Use:   "new NAME --out DIR",
		Short: "Make an incident's keys",
		Long:  "Make an incident's keys. Whoever has the folder can enrol devices, so keep it off the devices themselves.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			incident, err := identity.NewIncident(args[0], rand.Reader)
			if err != nil {
				return badInput(err)
			}
			if err := incident.Save(out); errors.Is(err, fs.ErrExist) {
				return badInput(fmt.Errorf("%s already holds an incident's keys, which are never overwritten", out))
			} else if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Made incident %q (ID %s) in %s\n", incident.Name, incident.ID, out)
			return nil
		},
	}
	create.Flags().StringVar(&out, "out", "", "folder for the keys")
	cobra.CheckErr(create.MarkFlagRequired("out"))
	incident := &cobra.Command{
		Use:   "incident",
		Short: "Set up an incident",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	incident.AddCommand(create)
	rootCommand.AddCommand(incident)
}

// baseOptions are shared by the commands that make a file from an incident's folder.
type baseOptions struct{ incident, out string }

func (o *baseOptions) addTo(command *cobra.Command, out string) {
	command.Flags().StringVar(&o.incident, "incident", "", "the incident's folder")
	command.Flags().StringVar(&o.out, "out", "", out)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("incident"), command.MarkFlagRequired("out")))
	rootCommand.AddCommand(command)
}

func loadIncident(dir string) (*identity.Incident, error) {
	incident, err := identity.LoadIncident(dir)
	if err != nil {
		return nil, badInput(fmt.Errorf("--incident must be a folder made by \"cairn incident new\": %w", err))
	}
	return incident, nil
}

// explainRefusal tells a wrong name or path from a failure.
func explainRefusal(err error) error {
	for _, refusal := range []error{identity.ErrTaken, identity.ErrUnknownName, identity.ErrNotRevoked, identity.ErrReplaced, fs.ErrExist, fs.ErrNotExist} {
		if errors.Is(err, refusal) {
			return badInput(err)
		}
	}
	return err
}
