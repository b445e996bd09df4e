//go:build linux

package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"example.com/cairn/internal/device/api"
)

// loadAccess reads who may use the API, and its certificate if it has one.
func (o *nodeOptions) loadAccess() (err error) {
	for _, text := range o.origins {
		origin, err := api.ParseOrigin(text)
		if err != nil {
			return fmt.Errorf("--allow-origin: %w", err)
		}
		o.access.Origins = append(o.access.Origins, origin)
	}
	if o.tokenFile != "" {
		if o.access.Token, err = readToken(o.tokenFile); err != nil {
			return err
		}
	}
	if o.tlsCert == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(o.tlsCert, o.tlsKey)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	o.access.Certificate = &certificate
	return nil
}

// byteSize is a flag in bytes, KB, MB or GB.
type byteSize int64

func (b *byteSize) Type() string { return "size" }

func (b *byteSize) String() string { return strconv.FormatFloat(float64(*b)/1e6, 'f', -1, 64) + "MB" }

func (b *byteSize) Set(text string) error {
	const most = 1e15
	text = strings.ToUpper(text)
	number := strings.TrimRight(text, "KMGB ")
	unit := map[string]float64{"": 1, "B": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9}[strings.TrimSpace(text[len(number):])]
	count, err := strconv.ParseFloat(number, 64)
	if err != nil || !(count*unit >= 1 && count*unit <= most) {
		return errors.New("give a positive size such as 50000000, 50MB or 2GB")
	}
	*b = byteSize(count * unit)
	return nil
}
