package console

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
)

// maxFormSize holds a page of the longest paths, percent-encoded twice.
const maxFormSize = 8 << 20

// formSource gives each form of a page its own command, as of the time before the page's reads.
type formSource struct {
	commands     client.CommandSource
	sessionToken string
}

// prepareForms must precede the reads of what the page shows.
func (e *exchange) prepareForms(ctx context.Context) (formSource, error) {
	commands, err := e.viewer.PrepareCommands(ctx)
	return formSource{commands, getSessionToken(e.request)}, err
}

// NewToken returns the value of a form's field "token". No other session can make or use it.
func (s formSource) NewToken() string {
	return encodeToken(s.sessionToken, s.commands.NewCommand())
}

func encodeToken(sessionToken string, command []byte) string {
	signer := hmac.New(sha256.New, []byte(sessionToken))
	signer.Write(command)
	return base64.RawURLEncoding.EncodeToString(command) + "." + base64.RawURLEncoding.EncodeToString(signer.Sum(nil))
}

func (e *exchange) parseForm() error {
	e.request.Body = http.MaxBytesReader(e.response, e.request.Body, maxFormSize)
	if err := e.request.ParseForm(); err != nil {
		return errcode.New(errcode.Invalid, "read the form: %w", err)
	}
	return nil
}

// getField returns a field of a parsed form, without the white space around it.
func (e *exchange) getField(name string) string {
	return strings.TrimSpace(e.request.PostForm.Get(name))
}

// parseVersion decodes the version of a project or grant list that a form was rendered with.
func parseVersion(text string) (uint64, error) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, errcode.New(errcode.Invalid, "version is %.40q, expected that of the form's page", text)
	}
	return version, nil
}

// acceptForm runs change as the command of its form, and redirects to the URL that change returns, unless that is empty.
func acceptForm(change func(ctx context.Context, e *exchange) (nextURL string, _ error)) handler {
	return func(ctx context.Context, e *exchange) error {
		if err := e.parseForm(); err != nil {
			return err
		}
		token := e.getField("token")
		encodedCommand, _, _ := strings.Cut(token, ".")
		command, err := base64.RawURLEncoding.DecodeString(encodedCommand)
		if err != nil || !hmac.Equal([]byte(token), []byte(encodeToken(getSessionToken(e.request), command))) {
			return errcode.New(errcode.Denied, "this form is not from the current session; open its page again")
		}
		return client.RunPreparedCommand(ctx, command, func(ctx context.Context) error {
			nextURL, err := change(ctx, e)
			if err == nil && nextURL != "" {
				http.Redirect(e.response, e.request, nextURL, http.StatusSeeOther)
			}
			return err
		})
	}
}
