package page_test

import (
	"image"
	"image/png"
	"math/rand/v2"
	"mime"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"example.com/cairn/client"
)

// choosePhoto picks one that is just large enough to travel in chunks.
func (b browser) choosePhoto() {
	noise, photo := image.NewGray(image.Rect(0, 0, 640, 480)), filepath.Join(b.t.TempDir(), "photo.png")
	must(rand.NewChaCha8([32]byte{}).Read(noise.Pix))
	file := must(os.Create(photo))
	defer file.Close()
	if err := png.Encode(file, noise); err != nil {
		b.t.Fatal(err)
	}
	b.do("choose the photo", chromedp.SetUploadFiles("#file", []string{photo}))
	b.seePhoto()
}

func (b browser) seePhoto() {
	b.t.Helper()
	b.await(`document.querySelector(".picture img")?.naturalWidth > 500`)
}

func TestAPhotoHasACaption(t *testing.T) {
	ada, bo := newPair(t)
	const caption = `Stra` + "ß" + `e 7; charset=x, "north" \ <b>wall`
	b := ada.open("write")
	b.fill("#name", "photo")
	b.choosePhoto()
	b.fill("#text", strings.Repeat("word ", 30))
	b.tap("Save")
	b.see("The caption is too long")
	b.fill("#text", caption)
	b.look("caption-form")
	b.tap("Save")
	b.see("Saved on two devices", caption)
	b.seePhoto()
	photo := ada.get("photo")
	if kind, parameters, err := mime.ParseMediaType(photo.Type); kind != "image/png" || parameters["caption"] != caption {
		t.Errorf("the type is %q: %v", photo.Type, err)
	}
	bo.open("items").see(caption)

	b.tap("Edit")
	b.seeValue("#text", caption)
	b.fill("#text", "south wall")
	b.tap("Save")
	b.see("Saved on two devices", "south wall")
	if string(ada.get("photo").Body) != string(photo.Body) {
		t.Error("a new caption changed the photo")
	}
}

func TestANoteDeletedWhileQueuedIsNeverPublished(t *testing.T) {
	add := newCrew(t)
	ada := add("ada", 0)
	b := ada.open("items")
	b.write("deleted", "wrong house")
	b.see("On this device only")
	b.tap("Delete")
	b.see("Discarded", "Nobody else saw it")
	b.write("discarded", "wrong street")
	b.see("On this device only")
	b.tap("Outbox")
	b.seeInOrder("The others are told", "deleted", "discarded")
	b.await(`([...document.querySelectorAll("button.danger")].at(-1).click(), true)`)
	b.see("Discarded", "Nobody else saw it")

	// The outbox keeps its order, so the others would have been saved before this one.
	bo := add("bo", 0)
	b.write("kept", "right house")
	b.see("Saved on two devices")
	for _, name := range []string{"deleted", "discarded"} {
		bo.open("item?owner=ada&name=" + name).see("has not heard of it")
	}
}

func TestAnEditThatConflictsKeepsTheTypedText(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	var race sync.Once
	b := openBrowser(t, ada.behindProxy(func(w http.ResponseWriter, r *http.Request, device http.Handler) {
		if r.Method == http.MethodPut {
			race.Do(func() { ada.put("victims", "five people", client.WriteOptions{}) })
		}
		device.ServeHTTP(w, r)
	})+"/#/edit?name=victims")
	b.fill("#text", "three people")
	ada.put("victims", "four people", client.WriteOptions{})
	b.tap("Save")
	b.see("Not saved", "changed meanwhile", "four people")
	b.seeValue("#text", "three people")
	b.look("conflict")

	b.reload()
	b.see("changed meanwhile", "four people")
	b.seeValue("#text", "three people")
	b.tap("Save")
	b.see("Not saved", "five people")
	b.seeValue("#text", "three people")
	b.tap("Save")
	b.see("Saved on two devices", "three people")
}

func TestAQueuedEditThatIsRefusedCanBeSavedAgain(t *testing.T) {
	ada, bo := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	stale := ada.get("victims").Version
	ada.put("victims", "four people", client.WriteOptions{})
	bo.MoveTo(1)
	b := ada.open("item?owner=ada&name=victims")
	ada.put("blocker", "", client.WriteOptions{Queue: true})
	ada.put("victims", "three people", client.WriteOptions{Queue: true, IfVersion: stale})
	bo.MoveTo(0)
	b.see("Not saved", "The item was changed in the meantime, or this was made over a write that was not saved.")
	b.look("refused")
	b.tap("Edit and save again")
	b.see("It now says", "four people")
	b.seeValue("#text", "three people")
	b.tap("Save")
	b.see("Saved on two devices", "three people")
	b.seeNo("Not saved")
}

func TestAnEditCanBeCancelled(t *testing.T) {
	ada, _ := newPair(t)
	ada.put("victims", "two people", client.WriteOptions{})
	before := ada.get("victims").Version
	b := ada.open("item?owner=ada&name=victims")
	b.tap("Edit")
	b.fill("#text", "a slip")
	b.tap("Cancel")
	b.see("Saved on two devices", "two people")
	b.tap("Edit")
	b.seeValue("#text", "two people")
	if ada.get("victims").Version != before {
		t.Error("Cancel saved a version")
	}
}

func TestANameThatIsTooLongIsRefusedInPlainWords(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("items")
	b.write(strings.Repeat("n", 260), "text")
	b.see("Not saved", "The name is too long by up to 5 letters.")
	b.seeValue("#text", "text")
}

func TestEnterInTheNameMovesOnAndSavesNothing(t *testing.T) {
	ada, _ := newPair(t)
	b := ada.open("write")
	for _, name := range []string{"victims", "victims/@ada/searched"} {
		b.fill("#name", path.Base(name)+"\r")
		b.await(`document.activeElement.id === "text"`)
		b.do("type on", chromedp.KeyEvent("two people"))
		b.tap("Save")
		b.see("Saved on two devices")
		if got := string(ada.get(name).Body); got != "two people" {
			t.Errorf("%s is %q", name, got)
		}
		if name == "victims" {
			b.tap("Add a follow-up")
		}
	}
}
