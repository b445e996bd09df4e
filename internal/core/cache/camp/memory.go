package camp

import (
	"time"

	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/storage/store"
)

// What is remembered lies in notes of the log, which every release carries along unread.
const (
	heardNote, lentNote, poolNote = "reads-heard", "reads-lent", "reads-pooled"
	companionsNote, guessedNote   = "companions", "crew-guessed"

	// Notes that have changed are written every saveEvery, which for 20,000 items comes to 12 MB in a day of reading. At camp
	// a device may be switched off at any moment, so its arrival and the base's answer are written within saveWithin.
	saveEvery, saveWithin = 10 * time.Minute, 20 * time.Second
	// roomToSave is the free room without which nothing is written. The log's last room is for the catalog.
	roomToSave = 8 * store.MaxNoteValueBytes
)

// memory is when the notes are to be written.
type memory struct {
	savedAt, saveAfter time.Duration
	observed           int  // reads, as of the last save
	unsaved            bool // the companions, or the pool
	lentSinceSave      bool
}

func (c *Camp) recall(now time.Duration) {
	note := func(key string) *wire.Reader { return new(wire.NewReader(c.Store.Note(key))) }
	c.Demand.Recall(readTally(note(heardNote)).in(c.Store))
	c.Demand.Lend(readTally(note(lentNote)).in(c.Store))
	c.base.pool, c.companions, c.guessed = readPool(note(poolNote)), readCompanions(note(companionsNote)), readIDs(note(guessedNote))
	c.savedAt, c.saveAfter = now, saveEvery
}

func (c *Camp) saveSoon() { c.saveAfter = saveWithin }

func (c *Camp) saveIfDue(now time.Duration) {
	if now >= c.savedAt+c.saveAfter {
		c.savedAt, c.saveAfter = now, saveEvery
		c.Save()
	}
}

// Save puts what has changed into the store's notes.
func (c *Camp) Save() {
	if c.Store.RoomSoon() < roomToSave {
		return
	}
	save := func(key string, write func(*wire.Writer)) {
		var w wire.Writer
		write(&w)
		_ = c.Store.SetNote(key, w) // it is only a hint
	}
	read := c.Demand.Observed() != c.observed
	if read {
		save(heardNote, tallyOf(c.Store, c.Demand.Heard).write)
	}
	if read || c.lentSinceSave {
		save(lentNote, tallyOf(c.Store, c.Demand.Lent).write)
	}
	if c.lentSinceSave {
		save(guessedNote, func(w *wire.Writer) { writeIDs(w, c.guessed) })
	}
	if c.unsaved && c.companions.seconds > 0 {
		save(companionsNote, c.companions.write)
	}
	if c.unsaved && c.base.pool.reports > 0 {
		save(poolNote, c.base.pool.write)
	}
	c.observed, c.unsaved, c.lentSinceSave = c.Demand.Observed(), false, false
}
