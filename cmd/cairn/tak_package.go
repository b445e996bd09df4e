package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"

	"github.com/spf13/cobra"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/tak"
)

func init() {
	var authorityFile, address, out string
	command := &cobra.Command{
		Use:   "tak-package PHONE --authority FILE --address HOST:PORT --out FILE.zip",
		Short: "Make the data package that connects ATAK on one phone to a device",
		Long:  "Make the data package that connects ATAK on one phone to a device. Start that device with --tak and --tak-authority.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := item.CheckOwner(args[0]); err != nil {
				return badInput(err)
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
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Import %s in ATAK. Whoever has it can connect.\n", out)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityFile, "authority", "", "the `file` that signs for devices and phones; it is made if there is none")
	flags.StringVar(&address, "address", "", "the `HOST:PORT` at which the phone reaches the device")
	flags.StringVar(&out, "out", "", "the package `file` to make")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("authority"), command.MarkFlagRequired("address"), command.MarkFlagRequired("out")))
	rootCommand.AddCommand(command)
}
