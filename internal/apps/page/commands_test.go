package page_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cairn/client"
)

// terminal is one person's, who keeps their floors from one command to the next.
type terminal struct {
	member
	binary, folder string
}

func buildCairn(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "cairn")
	if said, err := exec.Command("go", "build", "-o", binary, "example.com/cairn/cmd/cairn").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return binary
}

func (m member) terminal(binary string) terminal { return terminal{m, binary, m.t.TempDir()} }

func (term terminal) run(input string, args ...string) string {
	term.t.Helper()
	command := exec.CommandContext(term.t.Context(), term.binary, args...)
	command.Dir, command.Stdin = term.folder, strings.NewReader(input)
	command.Env = append(os.Environ(), "CAIRN_NODE="+term.URL, "XDG_STATE_HOME="+term.folder)
	said, err := command.CombinedOutput()
	if err != nil {
		term.t.Fatalf("cairn %q: %v: %s", args, err, said)
	}
	return string(said)
}

func TestAFollowUpByCommandIsAboutTheVersionThatItsWriterRead(t *testing.T) {
	ada, bo := newPair(t)
	term := bo.terminal(buildCairn(t))
	ada.put("victims", "two people", client.WriteOptions{})
	term.run("", "get", "ada/victims")
	ada.replace("victims", "a child, attic")
	time.Sleep(time.Second) // so that by age it would be about the new record
	if said := term.run("to the school", "put", "victims/@ada/evacuated"); !strings.Contains(said, "has changed since you read it") {
		t.Errorf("put said %q", said)
	}
	ada.seeNotHeaded()

	term.run("", "get", "ada/victims")
	term.run("to the school", "put", "victims/@ada/evacuated", "--urgent")
	ada.seeNotHeaded()
	term.run("the child too", "put", "victims/@ada/evacuated")
	ada.open("item?owner=ada&name=victims").see("Latest follow-up: evacuated")
}

func TestARestoredItemKeepsItsFollowUps(t *testing.T) {
	ada, bo := newPair(t)
	binary := buildCairn(t)
	// An item that stays tells restore how old the export is. Without one, a restored age is only a lower bound.
	ada.put("water", "at the school", client.WriteOptions{})
	ada.put("victims", "two people", client.WriteOptions{})
	bo.followUpByAge("searched", "")
	bo.put("victims/@ada/evacuated", "", about(ada.get("victims").Version))
	term := ada.terminal(binary)
	term.run("", "export", "shift.cairn")
	term.run("", "unpack", "shift.cairn", "--out", "shift")

	ada.replace("victims", "a child, attic")
	bo.put("victims/@ada/cleared", "", about(ada.get("victims").Version))
	must(ada.Delete(t.Context(), "victims", client.WriteOptions{}))
	time.Sleep(2 * time.Second) // longer than "searched" came after the record
	term.run("", "restore", "shift")
	b := bo.open("item?owner=ada&name=victims")
	b.seeInOrder("Latest follow-up: evacuated", "two people", "evacuated", "searched", "About an earlier version", "cleared")
	b.tap("Items")
	b.seeInOrder("victims", "evacuated", "searched", "1 earlier follow-up")

	// Another device takes the item over.
	bo.terminal(binary).run("", "restore", filepath.Join(term.folder, "shift"), "--owner", "ada")
	b = bo.open("item?owner=bo&name=victims")
	b.see("two people", "Latest follow-up: evacuated")
	b.seeNo("cleared")
}
