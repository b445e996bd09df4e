package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseRepeatedFlags keeps a flag's second value from silently replacing its first.
func refuseRepeatedFlags(cmd *cobra.Command, args []string) error {
	flags, first := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError), map[string]string{}
	flags.AddFlagSet(cmd.Flags())
	return flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		earlier, given := first[flag.Name]
		if _, takesMany := flag.Value.(pflag.SliceValue); given && earlier != value && !takesMany {
			return fmt.Errorf("--%s takes one value, and was given %q and %q", flag.Name, earlier, value)
		}
		first[flag.Name] = value
		return nil
	})
}
