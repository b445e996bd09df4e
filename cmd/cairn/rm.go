package main

import (
	"github.com/spf13/cobra"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
)

func init() {
	var flags writeFlags
	command := addClientCommand(&cobra.Command{
		Use:   "rm NAME",
		Short: "Delete one of this device's items",
		Long:  "Saves a deletion on two devices. Every device that learns of it erases the item's bytes,\nexcept those that \"cairn displaced\" lists.",
		Args:  cobra.ExactArgs(1),
	}, func(s *session, args []string) error {
		s.floors.optional = true
		name, err := s.ownName(args[0])
		if err != nil {
			return err
		}
		if err := item.CheckName(name); err != nil {
			return badInput(err)
		}
		if err := flags.check(s, name); err != nil {
			return err
		}
		if name, err = s.StoredName(s.ctx, client.Me, name); err != nil {
			return err
		}
		stop := s.waiting("Saving the deletion of " + name)
		written, err := flags.writeOverSeen(s, name, content{deleted: true}, flags.options(), func(last change) bool { return last.deleted })
		stop()
		return s.reportWrite("Deleted", written, err)
	})
	flags.add(command.Flags())
}
