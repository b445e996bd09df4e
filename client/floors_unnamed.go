package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Early releases made no notes of the follow-ups that they had seen, and a floor's folder has only a hash of its item's name.
// So an incident's folders from then are listed once in a file, and each is struck off when a catalog tells what it is.

// notedFromStart names the note that each of an incident's floors has the notes of statusNote, or is in that file.
func notedFromStart(incident string) ItemID { return ItemID{Incident: incident, Name: "\nnoted"} }

func (f FolderFloors) unnamedFile(incident string) string {
	return filepath.Join(string(f), fileName(incident), "unnamed.txt")
}

// listUnnamed must come before any floor is added, or notes, which no catalog has, would be listed too.
func (f FolderFloors) listUnnamed(incident string) error {
	if noted, err := f.Raise(notedFromStart(incident), 0); noted != 0 || err != nil {
		return err
	}
	file := f.unnamedFile(incident)
	folders, err := os.ReadDir(filepath.Dir(file))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var unnamed []string
	for _, folder := range folders {
		if folder.IsDir() {
			unnamed = append(unnamed, folder.Name())
		}
	}
	// Another process may have begun to add floors meanwhile.
	if noted, err := f.Raise(notedFromStart(incident), 0); noted != 0 || err != nil {
		return err
	}
	if err := keepLines(file, unnamed); err != nil {
		return err
	}
	_, err = f.Raise(notedFromStart(incident), 1)
	return err
}

// Unnamed strikes off the early floors that are those of the known items, or have one of their versions, as a note about one does.
// It returns the file that lists the rest, or "" if there are none. With nil it only looks.
func (f FolderFloors) Unnamed(incident string, known []Heard) (file string, _ error) {
	if err := f.listUnnamed(incident); err != nil {
		return "", err
	}
	file = f.unnamedFile(incident)
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil || known == nil {
		return file, err
	}
	names, versions := map[string]bool{}, map[uint64]bool{0: true, 1: true} // an empty folder, and a note that only says yes
	for _, it := range known {
		names[fileName(it.Owner+"/"+it.Name)], versions[it.Version] = true, true
	}
	left := slices.DeleteFunc(strings.Fields(string(text)), func(folder string) bool {
		if names[folder] {
			return true
		}
		floor, _, err := floorIn(filepath.Join(filepath.Dir(file), folder))
		return err == nil && versions[floor]
	})
	if err := keepLines(file, left); err != nil || len(left) == 0 {
		return "", err
	}
	return file, nil
}

// keepLines replaces a file in one step, or removes it if there are no lines.
func keepLines(file string, lines []string) error {
	if len(lines) == 0 {
		return os.RemoveAll(file)
	}
	next, err := os.CreateTemp(filepath.Dir(file), "next")
	if err != nil {
		return err
	}
	defer os.Remove(next.Name())
	_, err = next.WriteString(strings.Join(lines, "\n") + "\n")
	if err := errors.Join(err, next.Sync(), next.Close()); err != nil {
		return err
	}
	return os.Rename(next.Name(), file)
}
