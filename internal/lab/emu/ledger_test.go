package emu

import (
	"slices"
	"testing"

	"example.com/cairn/internal/lab/record"
)

func TestWhatWasSentPastAnEarlyEndGetsItsRow(t *testing.T) {
	l := ledger{written: 3, open: make([]entry, 1)}
	for _, number := range []int{6, 3, 2, 4} { // 2 had been given up
		l.answer(answer{number, record.Op{Start: record.Ms(number)}})
	}
	var rows []record.Ms
	write := func(op record.Op) { rows = append(rows, op.Start) }
	l.settle(func(*record.Op) bool { return false }, write)
	if l.settleOverrun(write); !slices.Equal(rows, []record.Ms{3, 4, 6}) {
		t.Errorf("the rows are %v", rows)
	}
}
