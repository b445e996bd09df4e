package core

import (
	"math"

	"example.com/cairn/internal/model/wire"
)

// LastBudget, as Config.BudgetBytes, stands for the one that NoteBudget last noted. If it never has, there is no limit.
const LastBudget = -1

const budgetNote = "budget"

// NoteBudget lets an import into the stopped device know what will stay at its next start.
func (n *Node) NoteBudget() {
	var w wire.Writer
	w.Int(n.config.BudgetBytes)
	_ = n.store.SetSetting(budgetNote, w) // the notes have room for that
}

func (n *Node) lastBudget() int64 {
	if r := wire.NewReader(n.store.Note(budgetNote)); r.More() {
		return r.Int()
	}
	return math.MaxInt64 / 4
}

// Unbudgeted returns by how much an import has passed the default budget, in a folder that has noted none.
func (n *Node) Unbudgeted() int64 {
	if n.store.Note(budgetNote) != nil {
		return 0
	}
	return max(n.store.UsedBytes()-DefaultBudgetBytes+scratchFor(DefaultBudgetBytes), 0)
}

// scratchFor returns the part of a budget that is left to partial transfers.
func scratchFor(budget int64) int64 {
	return min(max(budget/scratchShare, minScratchBytes), maxScratchBytes, budget/2)
}
