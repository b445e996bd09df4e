package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/apps/tak"
	"example.com/cairn/internal/model/item"
)

func init() {
	var authorityFile, address, out string
	var revoke bool
	command := &cobra.Command{
		Use:   "tak-package PHONE --authority FILE (--address HOST:PORT --out FILE.zip | --revoke)",
		Short: "Make the data package that connects ATAK on one phone to a device",
		Long:  "Make the data package that connects ATAK on one phone to a device. Start that device with --tak and --tak-authority.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := item.CheckOwner(args[0]); err != nil {
				return badInput(err)
			}
			if revoke {
				return revokePhone(cmd.OutOrStdout(), authorityFile, args[0])
			}
			if host, port, err := net.SplitHostPort(address); err != nil || port == "" || host == "" || net.ParseIP(host).IsUnspecified() {
				return badInput(errors.New("--address must be the HOST:PORT at which the phone reaches the device"))
			}
			if _, err := os.Stat(authorityFile); errors.Is(err, fs.ErrNotExist) {
				if err := createDurably(authorityFile, tak.WriteAuthority); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Made a new authority: %s\n", authorityFile)
			}
			authority, err := tak.LoadAuthority(authorityFile)
			if err != nil {
				return badInput(err)
			}
			if err := createDurably(out, func(file io.Writer) error { return authority.WriteSetup(file, args[0], address) }); err != nil {
				return blameInput(err, tak.ErrRevokedPhone)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Import %s in ATAK. Whoever has it can connect.\n", out)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityFile, "authority", "", "the `file` that signs for devices and phones; it is made if there is none")
	flags.StringVar(&address, "address", "", "the `HOST:PORT` at which the phone reaches the device")
	flags.StringVar(&out, "out", "", "the package `file` to make")
	flags.BoolVar(&revoke, "revoke", false, "shut out the phone whose package was made with this name")
	cobra.CheckErr(command.MarkFlagRequired("authority"))
	command.MarkFlagsRequiredTogether("address", "out")
	command.MarkFlagsOneRequired("address", "revoke")
	command.MarkFlagsMutuallyExclusive("address", "revoke")
	rootCommand.AddCommand(command)
}

func revokePhone(out io.Writer, authorityFile, phone string) error {
	if _, err := tak.LoadAuthority(authorityFile); err != nil {
		return badInput(err)
	}
	if err := tak.RevokePhone(authorityFile, phone); err != nil {
		return err
	}
	fmt.Fprintf(out, "%s now revokes every package that was made for %q. Check that name: the file has no list of its phones.\n"+
		"A device shuts the phone out once it has been restarted with this file.\n", authorityFile, phone)
	return nil
}
