package node

import "os"

// bootID names the machine's present boot. It is empty if the system does not say, and every start then counts as a boot.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}
