package main

import (
	"crypto/rand"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
)

func init() {
	var o baseOptions
	var replace bool
	command := &cobra.Command{
		Use:   "enroll DEVICE --incident DIR --out FILE",
		Short: "Make one device's identity file",
		Long: "Make one device's identity file. This works offline, and at any time during an incident.\n" +
			"NAME@SITE gives it a home site, where its news stays if the sites' base is enrolled as NAME@all.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := item.CheckOwner(args[0]); err != nil {
				return badInput(err)
			}
			if _, err := loadIncident(o.incident); err != nil {
				return err
			}
			enroll := identity.EnrollInto
			if replace {
				enroll = identity.ReplaceInto
			}
			id, err := enroll(o.incident, args[0], o.out, rand.Reader)
			if err != nil {
				return explainRefusal(err)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Enrolled %q in incident %q: %s\n", id.Device, id.Incident, o.out)
			fmt.Fprint(cmd.OutOrStdout(), describeSite(id.Device))
			if replace {
				fmt.Fprintf(cmd.OutOrStdout(), "It is generation %d. Start it with an empty data folder, and it takes over the items.\n", id.Generation())
			}
			return nil
		},
	}
	command.Flags().BoolVar(&replace, "replace", false, "enrol the replacement of a revoked device, under its name")
	o.addTo(command, "the identity file to make")
}
