//go:build linux

package main

import (
	"fmt"

	"github.com/spf13/pflag"

	"example.com/cairn/internal/core/cache/policy"
)

func addPolicyFlag(flags *pflag.FlagSet, name *string) {
	flags.StringVar(name, "policy", policy.Default, fmt.Sprint("what devices hold and fetch: one of ", policy.Names()))
}

func addPlainFlag(flags *pflag.FlagSet, plain *bool) {
	flags.BoolVar(plain, "plain", false, "only the asker keeps a transfer, and nobody yields")
}
