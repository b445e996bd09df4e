package item

import (
	"bytes"
	"os"
	"testing"
)

// That release summed up refused writes and deletions in further fields, which outgrow the room that every commit has.
func TestACommitWithTheFiltersOfAnEarlierReleaseKeepsItsBytes(t *testing.T) {
	stored, err := os.ReadFile("testdata/8756eff2/filters.commit")
	if err != nil {
		t.Fatal(err)
	}
	c, _, err := ParseHead(stored)
	if err != nil || len(c.Extra) <= maxExtraBytes || !bytes.Equal(c.Append(nil), stored) {
		t.Errorf("it is read as %+v: %v", c, err)
	}
}
