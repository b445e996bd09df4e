package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/cairn/client"
	"example.com/cairn/internal/apps/board"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// firstTry is what a follow-up took from its user's reading, or a write from its device's position. A repeat is dated as its first try, so it must take neither anew.
type firstTry struct {
	Type, Place string

	command    string // what the user asked for; empty if it has taken nothing
	key        string // under which this command has kept it
	known      bool
	isFollowUp bool
	unknown    bool // it is a repeat, but its first try has left no note here
}

// firstTryOf returns one that is known if this user has sent the same follow-up with the same key.
func (o *putOptions) firstTryOf(s *session, name string) (first firstTry, _ error) {
	if _, _, first.isFollowUp = item.Followed(name); !first.isFollowUp && o.place != "here" {
		return first, nil
	}
	id, err := s.itemID(s.ctx, client.Me, name)
	if err != nil {
		return first, err
	}
	first.command = fmt.Sprintf("%q", []string{id.Incident, id.Owner, id.Name, cmp.Or(o.asked, o.Type+"\n"+o.place)})
	if path, err := first.path(o.IdempotencyKey); err == nil && o.isRepeat() {
		kept, err := os.ReadFile(path)
		first.known = err == nil && json.Unmarshal(kept, &first) == nil
	}
	first.unknown = first.isFollowUp && o.isRepeat() && !first.known
	return first, nil
}

func (f firstTry) path(key string) (string, error) {
	folder, err := stateFolder("first-tries")
	return filepath.Join(folder, shortHash(f.command+key)), err
}

func (f firstTry) keep(key string) error {
	path, err := f.path(key)
	if err == nil {
		err = disk.MakeFolder(filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	_ = os.Remove(path) // a cut one, or that of a key which is called new again
	err = disk.Create(path, func(file io.Writer) error { return json.NewEncoder(file).Encode(f) })
	if errors.Is(err, fs.ErrExist) { // the same command is running twice
		return nil
	}
	return err
}

// forget is for a write that needs no repeat, or a feed of positions would leave a file for each.
func (f firstTry) forget() {
	if path, err := f.path(f.key); err == nil && f.key != "" && !f.isFollowUp {
		_ = os.Remove(path) // it only takes room
	}
}

// bind gives a repeat its first try's type, or else one that claims no reading. Any other follow-up is noted before it is sent.
func (o *putOptions) bind(s *session, d *draft, f *firstTry) error {
	switch {
	case f.known:
		d.options.Type = f.Type
	case f.unknown && o.asked != "":
		d.options.Type = board.NamingNothing(d.options.Type)
		fmt.Fprintln(s.log, `You have not sent this key before, so the mark corrects nothing that you have read. Read "cairn board", and if need be mark it again without --key.`)
	case f.unknown:
		d.options.Type = cmp.Or(o.Type, item.WithoutAbout(d.options.Type))
	case f.command != "":
		if f.Type, f.Place = d.options.Type, o.place; o.place == "here" && o.Place != nil {
			f.Place = o.Place.String()
		}
		d.options.Sending = func(key string) {
			f.key = key
			s.floors.note(f.keep(key))
		}
	}
	if _, _, isFollowUp := item.Followed(d.name); !f.unknown || !isFollowUp || item.WithoutAbout(d.options.Type) != d.options.Type {
		return nil
	}
	about, err := s.aboutOutdated(d.name) // it may be a first try after all
	d.options.Type += about
	return err
}
