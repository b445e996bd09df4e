package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/item"
)

// folderFile is one file of a folder, and what became of it.
type folderFile struct {
	client.Written
	File    string `json:"file"`
	Outcome string `json:"outcome"` // saved, unchanged, queued, failed or not-tried
	Error   string `json:"error,omitempty"`
	bytes   int
}

func (o *putOptions) putFolder(s *session, prefix, folder string) error {
	if o.given("if-version") || o.given("key") {
		return badInput(errors.New("--if-version and --key are for one item, not a folder"))
	}
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		prefix += "/"
	}
	files, err := o.listFolder(s, prefix, folder)
	if err != nil {
		return cmp.Or(s.ctx.Err(), badInput(fmt.Errorf("nothing was saved:\n%w", err)))
	}
	o.awaitCatalog(s, files[0].Name)
	failure := o.saveFiles(s, files)
	o.unplaced.report(s)
	counts := map[string]int{}
	for _, f := range files {
		counts[f.Outcome]++
		if !s.asJSON && (f.Outcome == "saved" || f.Outcome == "queued") {
			fmt.Fprintln(s.out, describeWrite("Saved", f.Written))
		}
	}
	if s.asJSON {
		failure = errors.Join(failure, printJSON(s.out, map[string]any{"files": files}))
	}
	fmt.Fprintf(s.log, "%s: %d saved, %d unchanged, %d queued, %d left.\n",
		formatCount(len(files), "file"), counts["saved"], counts["unchanged"], counts["queued"], counts["failed"]+counts["not-tried"])
	if failure == nil && counts["saved"] > 0 {
		return s.floors.unkept()
	}
	return goOnFrom(failure)
}

// listFolder checks every file before any is saved.
func (o *putOptions) listFolder(s *session, prefix, folder string) (files []*folderFile, _ error) {
	var problems []error
	byLook := map[string]string{}
	err := fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		file := filepath.Join(folder, path)
		if err != nil || path == "." {
			return err
		}
		if isHidden(entry.Name()) {
			if fmt.Fprintf(s.log, "Skipped %s, which is hidden.\n", file); entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		if entry.IsDir() {
			return nil
		}
		if info, err := os.Stat(file); err == nil && !info.Mode().IsRegular() {
			fmt.Fprintf(s.log, "Skipped %s, which is neither a file nor a link to one.\n", file)
			return nil
		}
		if servesDatabase(file) {
			fmt.Fprintf(s.log, "Skipped %s, which is SQLite's own.\n", file)
			return nil
		}
		body, err := readBodyFile(s.ctx, file)
		if bad := item.CheckName(prefix + path); bad != nil {
			err = fmt.Errorf("%q: %w", file, bad)
		}
		if o.Urgent && len(body) > item.MaxUrgentBytes {
			err = fmt.Errorf("%s is too large: an urgent item holds up to %d bytes", file, item.MaxUrgentBytes)
		}
		if twin := byLook[item.Look(path)]; twin != "" {
			err = fmt.Errorf("%+q and %+q look the same, so they would be one item: rename one", twin, file)
		}
		byLook[item.Look(path)], problems = file, append(problems, err)
		files = append(files, &folderFile{Written: client.Written{Name: prefix + path}, File: file, Outcome: "not-tried", bytes: len(body)})
		return s.ctx.Err()
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s has no files", folder)
	}
	return files, errors.Join(append(problems, err)...)
}

func (o *putOptions) saveFiles(s *session, files []*folderFile) error {
	var done atomic.Int64
	defer showWaiting(s.rawLog, func() string { return fmt.Sprintf("%d of %d files", done.Load(), len(files)) })()
	ahead, err := s.writesAhead()
	if err != nil {
		return err
	}
	batch := newWriteBatch(s.ctx)
	for _, f := range files {
		if batch.start(f.bytes, func() error {
			if err := o.saveFile(s, f, ahead); err != nil {
				f.Outcome, f.Error = "failed", err.Error()
				return fmt.Errorf("%s: %w", f.File, err)
			}
			done.Add(1)
			return nil
		}) != nil {
			break
		}
	}
	return cmp.Or(batch.wait(), s.ctx.Err())
}

func (o *putOptions) saveFile(s *session, f *folderFile, ahead writesAhead) error {
	body, err := readBodyFile(s.ctx, f.File)
	if err != nil {
		return err
	}
	if f.Name, err = s.StoredName(s.ctx, client.Me, f.Name); err != nil {
		return err
	}
	d := o.newDraft(s, f.Name, f.File, body, ahead.queued)
	o.complete(&d, true)
	if o.warn(s, &d); d.changesNothing() && !ahead.has(f.Name) {
		f.Owner, f.Version, f.Outcome = d.earlier.Owner, d.earlier.Version, "unchanged"
		return s.noteShown(d.earlier)
	}
	if err := o.guardKept(s, &d, ahead); err != nil {
		return err
	}
	if q := ahead.lastQueued(f.Name, d.options.After); q != nil && o.Queue && d.earlier.Version == 0 && d.repeatsEarlier() && o.fallsWith(s, q) {
		f.Owner, f.Queued, f.Outcome = q.Owner, q, "queued"
		return nil
	}
	if err := o.nameSubject(s, &d, ahead.queued); err != nil {
		return err
	}
	written, err := o.writeOverSeen(s, f.Name, content{body: body}, d.options, o.repeats(d))
	if err != nil {
		return err
	}
	if f.Written, f.Outcome = written, "saved"; written.Queued != nil {
		f.Outcome = "queued"
	}
	return nil
}
