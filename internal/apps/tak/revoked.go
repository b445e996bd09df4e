package tak

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
)

// An authority's file names each lost phone in a block of its own, which a reader of its keys passes over.
// A name is all that is known of a package once it has been handed out.
const revokedBlock = "CAIRN REVOKED PHONE"

// ErrRevokedPhone means that no package of that name gets in.
var ErrRevokedPhone = errors.New("is revoked; its replacement needs another name")

// RevokePhone adds a lost phone to an authority's file.
func RevokePhone(path, phone string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\n%s", pem.EncodeToMemory(&pem.Block{Type: revokedBlock, Bytes: []byte(phone)}))
	return errors.Join(err, file.Sync(), file.Close())
}

// revokedPhones fails on a block that it cannot read, or damage would let a phone back in.
func revokedPhones(text []byte) (phones []string, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == revokedBlock {
			phones = append(phones, string(block.Bytes))
		}
	}
	if len(phones) != bytes.Count(text, []byte("BEGIN "+revokedBlock)) {
		return nil, fmt.Errorf("a block %q is damaged; remove it, and revoke that phone again", revokedBlock)
	}
	return phones, nil
}

func (a *Authority) admit(phone string) error {
	if slices.ContainsFunc(a.revoked, func(revoked string) bool { return strings.EqualFold(revoked, phone) }) {
		return fmt.Errorf("the phone %q %w", phone, ErrRevokedPhone)
	}
	return nil
}
