package preview

import (
	"bytes"
	"image"
	"image/draw"
	"image/jpeg"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cairn/internal/model/item"
)

func TestAPreviewIsSmallAndUpright(t *testing.T) {
	t.Parallel()
	photo := image.NewGray(image.Rect(0, 0, 400, 200))
	_, _ = rand.NewChaCha8([32]byte{}).Read(photo.Pix)
	draw.Draw(photo, image.Rect(0, 0, 100, 100), image.White, image.Point{}, draw.Src)
	var file bytes.Buffer
	if err := jpeg.Encode(&file, photo, nil); err != nil {
		t.Fatal(err)
	}
	turnRight := []byte("\xff\xe1\x00\x22Exif\x00\x00MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00")
	made := Of(slices.Concat(file.Bytes()[:2], turnRight, file.Bytes()[2:]))
	small, err := jpeg.Decode(bytes.NewReader(made))
	if err != nil || len(made) > item.MaxPreviewBytes {
		t.Fatal(len(made), err)
	}
	size := small.Bounds().Size()
	if topRight, _, _, _ := small.At(size.X-10, 10).RGBA(); size.X != size.Y/2 || topRight < 0xf000 {
		t.Errorf("it is %v, with %#x at the top right", size, topRight)
	}
	if Of(file.Bytes()[:file.Len()/2]) != nil || Of([]byte("a plan")) != nil {
		t.Error("a file that is no whole photo has a preview")
	}
}
