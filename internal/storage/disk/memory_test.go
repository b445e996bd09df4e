package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// Package fieldtest has the real mounts.
func TestARAMDiskIsKnownByItsLinkInSysfs(t *testing.T) {
	for device, want := range map[string]bool{
		"virtual/block/zram0": true, "virtual/block/ram12/ram12p1": true,
		"virtual/block/dm-0": false, "platform/sram0/mmc_host/block/mmcblk0/mmcblk0p2": false,
	} {
		link := filepath.Join(t.TempDir(), "1:0")
		if err := os.Symlink("../../devices/"+device, link); err != nil || deviceInMemory(link) != want {
			t.Errorf("%s: want %v, %v", device, want, err)
		}
	}
}

func TestARAMDiskIsKnownUnderAnotherLayer(t *testing.T) {
	for device, want := range map[string]bool{"zram0": true, "sda1": false} {
		mapped := t.TempDir()
		err := errors.Join(os.Mkdir(filepath.Join(mapped, "slaves"), 0o755), os.Symlink("../../"+device, filepath.Join(mapped, "slaves", device)))
		if err != nil || deviceInMemory(mapped) != want {
			t.Errorf("over %s: want %v, %v", device, want, err)
		}
	}
}
