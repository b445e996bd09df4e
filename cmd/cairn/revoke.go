package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/model/identity"
)

func init() {
	var o baseOptions
	command := &cobra.Command{
		Use:   "revoke [DEVICE...] --incident DIR --out FILE",
		Short: "Shut out lost devices",
		Long: `Revokes each DEVICE, for good, and writes all that has been revoked so far to
FILE. This works offline. Give FILE to "cairn import" on any one device, which
tells the others. With no DEVICE it only writes FILE again.

A replacement has the lost device's name, so name it with its generation, as
in crew1-ada/2. From a copy of the folder that is older than the replacement,
give both: crew1-ada crew1-ada/2.

FILE holds the new radio key, so keep it as secret as an identity file.`,
		Example: "  cairn revoke crew1-ada --incident incident --out lost.revocation",
		RunE: func(cmd *cobra.Command, devices []string) error {
			if _, err := loadIncident(o.incident); err != nil {
				return err
			}
			revocation, err := identity.RevokeInto(o.incident, devices, o.out)
			if err != nil {
				return explainRefusal(err)
			}
			out := textWriter{cmd.OutOrStdout()}
			for _, r := range revocation.Revoked {
				fmt.Fprintf(out, "Revoked %q, up to generation %d\n", r.Device, r.Generation)
			}
			fmt.Fprintf(out, "No device knows yet. Take the file to any one that is not lost, and there run: cairn import %s\n", o.out)
			return nil
		},
	}
	o.addTo(command, "the revocation file to make")
}
