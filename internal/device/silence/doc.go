// Package silence tells when a TCP client's machine has gone without a word, as out of Wi-Fi range.
//
// No write shows that while the kernel has room for it, and TCP goes on trying for a quarter of an hour.
// TCP_USER_TIMEOUT would also drop a client that is only slow to read.
package silence
