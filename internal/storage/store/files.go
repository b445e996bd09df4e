package store

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
)

// damagedSuffix ends the name of a bad file that is kept for a person to look at.
const damagedSuffix = ".damaged"

// BodyFile is what a body's file name says: KEY_VERSION_BYTES_SAVEDMS.ROLE.
// No user's text is part of it. SAVEDMS has a leading zero if the age is only a lower
// bound, which builds that do not know the mark read as the same number.
type BodyFile struct {
	Name    string
	Key     item.Key
	Version item.Version
	Bytes   int
	SavedMs int64
	AtLeast bool
	Role    Role
}

// BodyFiles lists the bodies of full length in a folder, bundled or not, without opening its store.
func BodyFiles(folder disk.FS) ([]BodyFile, error) {
	folder, err := Unbundled(folder)
	if err != nil {
		return nil, err
	}
	files, err := folder.List()
	var bodies []BodyFile
	for _, file := range files {
		if body, ok := parseBodyName(file.Name); ok && body.Bytes == file.Size {
			bodies = append(bodies, body)
		}
	}
	return bodies, err
}

// bodyName counts the time of saving from 1970, not in device time, so that an
// age survives even the loss of both the log and the format file.
func (s *Store) bodyName(key item.Key, b *Body) string {
	var keyBytes [8]byte
	binary.BigEndian.PutUint64(keyBytes[:], uint64(key))
	name := hex.AppendEncode(make([]byte, 0, 80), keyBytes[:])
	for _, number := range [...]int64{int64(b.Version), int64(b.Bytes)} {
		name = strconv.AppendInt(append(name, '_'), number, 10)
	}
	name = append(name, '_')
	ms := s.header.created.UnixMilli() + b.SavedAt.Milliseconds()
	if ms < 0 {
		name, ms = append(name, '-'), -ms
	}
	if b.AtLeast {
		name = append(name, '0')
	}
	name = strconv.AppendInt(name, ms, 10)
	return string(append(append(name, '.'), b.Role.filed().String()...))
}

func parseBodyName(name string) (BodyFile, bool) {
	stem, suffix, _ := strings.Cut(name, ".")
	role, fields := slices.Index(roleNames[:Displaced+1], suffix), strings.Split(stem, "_")
	if role < 0 || len(fields) != 4 {
		return BodyFile{}, false
	}
	key, badKey := strconv.ParseUint(fields[0], 16, 64)
	version, badVersion := strconv.ParseUint(fields[1], 10, 53)
	size, badSize := strconv.ParseUint(fields[2], 10, 31)
	ms, badTime := strconv.ParseInt(fields[3], 10, 64)
	digits := strings.TrimPrefix(fields[3], "-")
	body := BodyFile{name, item.Key(key), item.Version(version), int(size), ms, len(digits) > 1 && digits[0] == '0', Role(role)}
	return body, errors.Join(badKey, badVersion, badSize, badTime) == nil && version > 0
}

func remove(folder disk.FS, name string) error {
	if err := folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// tempName is where a file is written before it takes its name.
const tempName = "writing.tmp"

// draftName is the same for a batch's change number n.
func draftName(n int) string {
	if n == 0 {
		return tempName
	}
	return strconv.Itoa(n) + "-" + tempName
}

// writeAtomically leaves name either as it was or with all of data. The change
// is durable after the next SyncDir.
func writeAtomically(folder disk.FS, name string, data []byte) error {
	return disk.Replace(folder, tempName, name, data)
}

func writeAndSync(folder disk.FS, name string, data []byte) error {
	if err := folder.WriteFile(name, data); err != nil {
		return err
	}
	return folder.Sync(name)
}

// salvage returns as much of a file as the medium gives. It is nil only if there is no such file.
func salvage(folder disk.FS, name string) (data []byte, whole bool, err error) {
	switch data, err = folder.ReadFile(name); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, true, nil
	case disk.IsGone(err):
		return append([]byte{}, data...), false, nil
	}
	return data, true, err
}

func isBody(file disk.File) bool {
	_, ok := parseBodyName(file.Name)
	return ok
}
