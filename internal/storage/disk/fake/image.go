package fake

import (
	"encoding/gob"
	"errors"
	"io"
)

// imaged is a file in an image. Its parts are numbered in the order in which they first come, so what disks share is written once.
type imaged struct {
	Name  string
	New   [][]byte
	Parts []int
	Tail  []byte
}

// WriteImage writes the files of some disks as a program sees them, synced or not.
func WriteImage(w io.Writer, disks []*Disk) error {
	encoder, numbers := gob.NewEncoder(w), map[*blob]int{}
	for _, d := range disks {
		var files []imaged
		for _, name := range d.names() {
			c := d.files[name].now
			f := imaged{Name: name, Tail: c.tail}
			for _, part := range append([]*blob{c.head}, c.more...) {
				if _, written := numbers[part]; !written {
					numbers[part], f.New = len(numbers), append(f.New, part.data)
				}
				f.Parts = append(f.Parts, numbers[part])
			}
			files = append(files, f)
		}
		if err := encoder.Encode(files); err != nil {
			return err
		}
	}
	return nil
}

// ReadImage puts the files of an image, synced, in the place of all that some disks have.
func ReadImage(r io.Reader, disks []*Disk) error {
	decoder := gob.NewDecoder(r)
	var blobs []*blob
	for _, d := range disks {
		var files []imaged
		if err := decoder.Decode(&files); err != nil {
			return err
		}
		found := map[string]*file{}
		for _, f := range files {
			for _, data := range f.New {
				blobs = append(blobs, d.pool.share(data))
			}
			var parts []*blob
			for _, number := range f.Parts {
				if number >= 0 && number < len(blobs) {
					parts = append(parts, blobs[number])
				}
			}
			if len(parts) == 0 || len(parts) != len(f.Parts) {
				return errors.New("the image lacks a part of " + f.Name)
			}
			found[f.Name] = &file{now: content{parts[0], parts[1:], f.Tail}}
		}
		d.replace(found)
	}
	return nil
}
