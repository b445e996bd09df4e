package stories

import (
	"fmt"
	"testing"
	"time"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/storage/store"
)

func TestTinyNotesStayWithinTheBudgetOnADiskOfBlocks(t *testing.T) {
	t.Parallel()
	const notes, block = 600, 4096
	sc := crew(2)
	sc.CopyBudgetBytes = 2_000_000
	for n := range notes {
		sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: fmt.Sprint("notes/", n), Bytes: 10})
	}
	s := begin(t, sc)
	for n := range notes {
		s.Await(s.Write(owner, owner, n, 10))
	}
	blocks := 0
	files, _ := s.Disk(backup).List()
	for _, file := range files {
		blocks += (file.Size + block - 1) / block
	}
	if held, _ := store.BodyFiles(s.Disk(backup)); len(held) < notes || int64(blocks)*block > sc.CopyBudgetBytes {
		t.Errorf("%d notes take %d blocks", len(held), blocks)
	}
}

func TestAKeepOutlivesTheLog(t *testing.T) {
	t.Parallel()
	s := begin(t, crew(3, 3000))
	s.walk(hill, colleague)
	s.keep(colleague, "hazards/")
	s.RunFor(15 * time.Second)
	s.Play(colleague, scenario.Kill)
	s.Spoil(colleague, "log", true)
	s.Play(colleague, scenario.Start)
	if len(s.Node(colleague).Plans(s.Clock(colleague))) == 0 {
		t.Error("the keep is forgotten")
	}
}

// They are saved work like any backup, so none may give way to a new write.
func TestDisplacedBodiesThatFillABudgetAreKeptUntilTheyAreDiscarded(t *testing.T) {
	t.Parallel()
	const maps, bytes = 7, 200_000
	sc := addNotes(crew(3), maps, bytes)
	sc.CopyBudgetBytes = 2_000_000
	sc.Items = append(sc.Items, scenario.Item{Owner: owner, Name: "victims", Bytes: bytes})
	s := beginUnder(t, "lru", sc)
	s.Play(owner, scenario.Kill, scenario.Wipe)
	s.Play(colleague, scenario.Kill, scenario.Wipe)
	s.walk(hill, owner, colleague)
	s.Play(owner, scenario.Start)
	s.Play(colleague, scenario.Start)
	s.RunFor(10 * time.Second)
	for n := range maps {
		write := s.Edit(owner, n)
		write.WriteRequest.Body = []byte("see the new map")
		write.Digest = record.DigestOf(write.WriteRequest.Body)
		s.Expect(write, record.Saved)
	}
	s.Play(colleague, scenario.Kill)
	s.walk(camp, owner)
	s.RunFor(time.Minute)
	if displaced := len(s.Status(backup).Displaced); displaced != maps {
		t.Fatalf("%d bodies are displaced", displaced)
	}
	if write := s.Await(s.Write(owner, owner, maps, bytes)); write.Outcome != record.NotSaved || write.WriteResult.Reason != "no-room" {
		t.Fatalf("a new write gets %+v", write.WriteResult)
	}
	displaced := s.Status(backup).Displaced
	if here := len(s.Status(owner).Displaced); len(displaced) != maps || here != maps {
		t.Fatalf("%d bodies are left on the backup, and %d on the owner", len(displaced), here)
	}
	s.MayBreak("survives/displaced-lost", "one is discarded, and the records show no discard", backup).Exactly(1)
	if found, err := s.Node(owner).DiscardDisplaced(displaced[0].Owner, displaced[0].Name, displaced[0].Version); !found || err != nil {
		t.Fatalf("discarding gave %v, %v", found, err)
	}
	s.RunFor(time.Minute)
	s.Expect(s.Write(owner, owner, maps, bytes), record.Saved)
}
