package main

import (
	"encoding/json"
	"io"
)

// printJSON prints the answer to --json.
func printJSON(out io.Writer, value any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
