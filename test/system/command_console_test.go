package system

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

// formTimeout bounds a submission, like the --timeout of a command.
const formTimeout = 20 * time.Second

func init() {
	registerAction("console form", 2, buildFormOperation)
	registerAction("console form again", 3, buildRepeatedForm)
}

// buildFormOperation opens a page, and returns the submission of one of its forms, or nil if it is absent.
func buildFormOperation(w *world) (form *operation) {
	name := chooseOne(w, w.chooseProject(), w.chooseProject(), w.chooseCollection(), chooseOne(w, groups...))
	user, grantee := w.getOwner(name), chooseOne(w, users[2:]...)
	isCollection := slices.Contains(collections, name)
	page, action, fields := "/sharing/"+name, "/grant/"+name, url.Values{"user": {grantee}, "role": {"reader"}}
	switch {
	case w.state[newFact(kindOwner, name)] != user:
		return nil
	case slices.Contains(projects, name) && w.drawChance(25):
		tag := chooseOne(w, tags...)
		form, page, action, fields = w.newTagWithOption(user, name, tag, false), "/versions/"+name, "/tag/"+name, url.Values{"tag": {tag}}
	case w.state[newPathFact(kindGrant, name, grantee)] != "" && w.drawChance(60):
		form, action = w.newRevoke(user, name, grantee), "/revoke/"+name
	case isCollection && w.drawChance(50):
		form, fields["snapshots"] = w.newSnapshotGrant(user, name, grantee, true), []string{"on"}
	case isCollection:
		form = w.newSnapshotGrant(user, name, grantee, false)
	default:
		form = w.newGrant(user, name, grantee, "reader")
	}
	if slices.Contains(groups, name) {
		form.names = w.newGroupOperation(user, "add", name).names
	}
	if form.submitForm = w.openForm(user, page, action, fields); form.submitForm == nil {
		return nil
	}
	form.arguments = append([]string{"console"}, form.arguments...)
	return form
}

// buildRepeatedForm submits a form and undoes its change. It returns a second submission, which must change nothing.
func buildRepeatedForm(w *world) *operation {
	form := buildFormOperation(w)
	if form == nil {
		return nil
	}
	w.runOperation(form, "")
	undo := form.buildOpposite()
	if w.runOperation(undo, ""); form.result.ExitCode != 0 || undo.result.ExitCode != 0 {
		return nil
	}
	repetition := w.newUserOperation(form.user, form.names, form.arguments...)
	repetition.submitForm, repetition.apply = form.submitForm, func(state) verdict { return mayFail }
	return repetition
}

// openForm signs user in, and returns a function that submits the form of page with action, or nil if there is none.
func (w *world) openForm(user, page, action string, fields url.Values) func(context.Context, func(*memnet.Host)) sim.CommandResult {
	var link guestLink
	if result, err := w.runQuery(w.getProfile(user), "console"); err != nil || result.DecodeJSON(&link) != nil {
		return nil
	}
	baseURL, _, _ := strings.Cut(link.URL, "/sign-in")
	cookies, _ := cookiejar.New(nil)
	sendRequest := func(ctx context.Context, setUp func(*memnet.Host), method, address, body string) (status int, reply []byte) {
		host := virtual.GetNetwork(w.Federation).NewHost("browser", getSite(user))
		defer host.Close()
		setUp(host)
		browser := w.newBrowser(host, link.CAFile)
		browser.Jar, browser.Timeout = cookies, formTimeout
		browser.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
		request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(body))
		require.NoError(w.t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := browser.Do(request)
		if err != nil {
			return 0, []byte(err.Error())
		}
		defer response.Body.Close()
		reply, _ = io.ReadAll(response.Body) // The status decides.
		return response.StatusCode, reply
	}
	sendRequest(w.t.Context(), func(*memnet.Host) {}, http.MethodGet, link.URL, "")
	status, reply := sendRequest(w.t.Context(), func(*memnet.Host) {}, http.MethodGet, baseURL+page, "")
	w.requireThat(status == http.StatusOK, "%s gets status %d for %s", user, status, page)
	submitted := findHiddenFields(reply, action, fields.Get("user"))
	if submitted == nil {
		w.requireThat(!w.state.hasVersion4() || strings.HasPrefix(action, "/tag/"), "%s has no form for %s", page, action)
		return nil
	}
	for name, values := range fields {
		submitted[name] = values
	}
	return func(ctx context.Context, setUp func(*memnet.Host)) (result sim.CommandResult) {
		status, _ := sendRequest(ctx, setUp, http.MethodPost, baseURL+action, submitted.Encode())
		if status != http.StatusSeeOther {
			result.ExitCode, result.Stderr = 1, fmt.Append(nil, "status ", status)
		}
		w.recordEvent("  %s: POST %s %v => %d", user, action, fields, status)
		return result
	}
}

// findHiddenFields returns the hidden fields of the form with action that names no user but grantee, or nil.
func findHiddenFields(page []byte, action, grantee string) url.Values {
	root, _ := html.Parse(bytes.NewReader(page)) // It fails only if its reader does.
	getAttribute := func(node *html.Node, name string) string {
		if index := slices.IndexFunc(node.Attr, func(attribute html.Attribute) bool { return attribute.Key == name }); index >= 0 {
			return node.Attr[index].Val
		}
		return ""
	}
	for form := range root.Descendants() {
		if target, _ := url.PathUnescape(getAttribute(form, "action")); !strings.HasSuffix(target, action) {
			continue
		}
		fields := url.Values{}
		for input := range form.Descendants() {
			if getAttribute(input, "type") == "hidden" {
				fields.Add(getAttribute(input, "name"), getAttribute(input, "value"))
			}
		}
		if !fields.Has("user") || fields.Get("user") == grantee {
			return fields
		}
	}
	return nil
}
