package report

import (
	"path/filepath"
	"testing"

	"example.com/cairn/internal/lab/browsertest"
)

func TestPageGivesTheCausesOfTheChosenTime(t *testing.T) {
	dir := t.TempDir()
	smallRun(t, dir, "row")
	tab := browsertest.Open(t, "file://"+filepath.Join(dir, "report.html"))
	tab.Await(`document.querySelector(".period").textContent.endsWith("from 0:10 to 0:20")`)
	tab.Await(`document.querySelector(".causes").textContent.includes("air too busy20.0%")`)
	tab.Await(`(time => (time.value = 31, time.oninput(), true))(document.querySelector(".time"))`)
	tab.Await(`document.querySelector(".causes").textContent.includes("air too busy–")`)
	tab.Await(`/crashes and damaged files\s*not tested/.test(document.body.textContent)`)
}
