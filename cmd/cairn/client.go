package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/cairn/client"
)

var errInterrupted = errors.New("interrupted")

// session is what the commands that talk to a device have in common.
type session struct {
	*client.Client
	ctx            context.Context
	asJSON         bool
	out, log       io.Writer // both keep what they are given as text
	in             io.Reader
	rawOut, rawLog io.Writer
	floors         commandFloors
	device         atomic.Pointer[client.Status] // as first asked, for its name and incident
	unseen         *client.Client                // for reads that the user is not shown, and that must not count as theirs
}

// addClientCommand adds a command that talks to a device, and returns it for further flags.
func addClientCommand(command *cobra.Command, run func(s *session, args []string) error) *cobra.Command {
	var s session
	var url, tokenFile string
	flags := command.Flags()
	flags.StringVar(&url, "node", "", "the device's `URL` (default $CAIRN_NODE, or "+client.DefaultURL+")")
	flags.StringVar(&tokenFile, "token-file", "", "`file` with the device's token (default $CAIRN_TOKEN_FILE)")
	flags.BoolVar(&s.asJSON, "json", false, "print JSON")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		s.ctx, s.in, s.rawOut, s.rawLog = cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		s.out, s.log = textWriter{s.rawOut}, textWriter{s.rawLog}
		if err := s.connect(cmp.Or(url, os.Getenv("CAIRN_NODE")), cmp.Or(tokenFile, os.Getenv("CAIRN_TOKEN_FILE"))); err != nil {
			return badInput(err)
		}
		return explain(run(&s, args))
	}
	rootCommand.AddCommand(command)
	return command
}

func (s *session) connect(url, tokenFile string) (err error) {
	config := client.Config{URL: url}
	if tokenFile != "" {
		if config.Token, err = readToken(tokenFile); err != nil {
			return err
		}
	}
	if s.unseen, err = client.New(config); err != nil {
		return err
	}
	config.Floors = &s.floors
	s.Client, err = client.New(config)
	return err
}

// explain gives a client's error its exit code.
func explain(err error) error {
	if _, decided := errors.AsType[exitError](err); decided {
		return err
	}
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case errors.Is(err, client.ErrUnconfirmed):
		return exitError{exitUnconfirmed, err}
	case errors.Is(err, client.ErrUnreachable), errors.Is(err, client.ErrNotSaved):
		return exitError{exitUnreachable, err}
	case errors.Is(err, client.ErrDeleted):
		return exitError{exitDeleted, err}
	case errors.Is(err, context.Canceled):
		return errInterrupted
	case errors.As(err, new(x509.UnknownAuthorityError)):
		return fmt.Errorf("%w\nSSL_CERT_FILE=FILE trusts the certificate that the device was given with --tls-cert", err)
	case errors.Is(err, client.ErrNoAnswer):
		return fmt.Errorf("%w\nIs \"cairn node\" running there? --node URL or CAIRN_NODE picks another device", err)
	case !refused:
		return err
	}
	switch refusal.Status {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return badInput(err)
	case http.StatusUnauthorized:
		return errors.New("the device wants its token: give the right one with --token-file or CAIRN_TOKEN_FILE")
	}
	return err
}

// report prints a result as JSON or as a line of text.
func (s *session) report(result any, format string, args ...any) error {
	if s.asJSON {
		return printJSON(s.out, result)
	}
	_, err := fmt.Fprintf(s.out, format+"\n", args...)
	return err
}

// failedOn names the item that err is about, and gives --json the device's refusal.
func (s *session) failedOn(owner, name string, err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && s.asJSON {
		err = errors.Join(err, printJSON(s.out, struct {
			Owner string `json:"owner"`
			Name  string `json:"name"`
			*client.Error
		}{owner, name, refusal}))
	}
	return fmt.Errorf("%s/%s: %w", owner, name, err)
}

func (s *session) waiting(what string) (stop func()) {
	return showWaiting(s.rawLog, func() string { return what })
}

// waitFlag is a time of which 0 means "do not wait".
type waitFlag time.Duration

func (w *waitFlag) Type() string   { return "time" }
func (w *waitFlag) String() string { return time.Duration(*w).String() }

func (w *waitFlag) Set(text string) error {
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 {
		return errors.New("give a time such as 0, 500ms, 10s or 2m")
	}
	*w = waitFlag(wait)
	return nil
}

// option gives the time as package client takes it.
func (w waitFlag) option() time.Duration { return cmp.Or(time.Duration(w), client.NoWait) }

// input is standard input, except that an interrupt ends a read of it.
func (s *session) input() io.Reader {
	r, w := io.Pipe()
	context.AfterFunc(s.ctx, func() { w.CloseWithError(errInterrupted) })
	go func() {
		_, err := io.Copy(w, s.in)
		w.CloseWithError(err)
	}()
	return r
}

func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	token := strings.TrimSpace(string(text))
	if !regexp.MustCompile(`^[!-~]+$`).MatchString(token) {
		return "", fmt.Errorf("%s must hold one word of ASCII, such as the output of \"openssl rand -hex 16\"", path)
	}
	return token, nil
}
