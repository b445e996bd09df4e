package core

import (
	"math"

	"example.com/cairn/internal/wire"
)

// LastBudget, as Config.BudgetBytes, stands for the one that NoteBudget last noted. If it never has, there is no limit.
const LastBudget = -1

const budgetNote = "budget"

// NoteBudget lets an import into the stopped device know what will stay at its next start.
func (n *Node) NoteBudget() {
	var w wire.Writer
	w.Int(n.config.BudgetBytes)
	_ = n.store.SetNote(budgetNote, w) // the notes have room for that
}

func (n *Node) lastBudget() int64 {
	if r := wire.NewReader(n.store.Note(budgetNote)); r.More() {
		return r.Int()
	}
	return math.MaxInt64 / 4
}
