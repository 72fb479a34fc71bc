package web

import (
	"bytes"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
	"github.com/fedstore/fedstore/test/virtual"
)

// consolePage is a parsed reply.
type consolePage struct {
	reply
	t       *testing.T
	session consoleSession
	root    *html.Node
}

func (s consoleSession) parsePage(t *testing.T, expectedStatus int, actual reply) consolePage {
	t.Helper()
	root, err := html.Parse(bytes.NewReader(actual.body))
	require.NoError(t, err)
	page := consolePage{actual, t, s, root}
	require.Equal(t, expectedStatus, actual.status, page.getText(""))
	require.NoError(t, actual.readErr)
	return page
}

func (s consoleSession) openPage(t *testing.T, expectedStatus int, target string) consolePage {
	t.Helper()
	return s.parsePage(t, expectedStatus, s.sendRequest(t, http.MethodGet, strings.TrimPrefix(target, "/_console")))
}

func getAttribute(node *html.Node, name string) string {
	for _, attribute := range node.Attr {
		if attribute.Key == name {
			return attribute.Val
		}
	}
	return ""
}

func getNodeText(root *html.Node) string {
	var text strings.Builder
	for node := range root.Descendants() {
		if node.Type == html.TextNode {
			text.WriteString(node.Data)
		}
	}
	return strings.Join(strings.Fields(text.String()), " ")
}

// getText returns the text of the element with id, or of the whole page if id is empty.
func (p consolePage) getText(id string) string {
	for node := range p.root.Descendants() {
		if node.Data == "body" && id == "" || id != "" && getAttribute(node, "id") == id {
			return getNodeText(node)
		}
	}
	return ""
}

// listLinks returns the texts of the links with class.
func (p consolePage) listLinks(class string) (texts []string) {
	for node := range p.root.Descendants() {
		if node.Data == "a" && getAttribute(node, "class") == class {
			texts = append(texts, getNodeText(node))
		}
	}
	return texts
}

// getLink returns the target of the first link with text.
func (p consolePage) getLink(text string) string {
	p.t.Helper()
	for node := range p.root.Descendants() {
		if node.Data == "a" && getNodeText(node) == text {
			return strings.TrimPrefix(getAttribute(node, "href"), "/_console")
		}
	}
	require.Fail(p.t, "the page has no link "+text, p.getText(""))
	return ""
}

func (p consolePage) followLink(text string) consolePage {
	p.t.Helper()
	return p.session.openPage(p.t, http.StatusOK, p.getLink(text))
}

func (p consolePage) downloadLink(text string) reply {
	p.t.Helper()
	return p.session.sendRequest(p.t, http.MethodGet, p.getLink(text))
}

// consoleForm has the hidden fields of one rendering.
type consoleForm struct {
	page           consolePage
	method, action string
	fields         url.Values
}

// getForm returns the first form that has a button with text.
func (p consolePage) getForm(text string) consoleForm {
	p.t.Helper()
	for node := range p.root.Descendants() {
		form, hasButton := consoleForm{p, getAttribute(node, "method"), getAttribute(node, "action"), url.Values{}}, false
		for child := range node.Descendants() {
			if node.Data != "form" {
				break
			}
			if getAttribute(child, "type") == "hidden" {
				form.fields.Add(getAttribute(child, "name"), getAttribute(child, "value"))
			}
			hasButton = hasButton || child.Data == "button" && getNodeText(child) == text
		}
		if hasButton {
			return form
		}
	}
	require.Fail(p.t, "the page has no button "+text, p.getText(""))
	return consoleForm{}
}

// getOption returns the value of the first option whose text starts with prefix.
func (p consolePage) getOption(prefix string) string {
	for node := range p.root.Descendants() {
		if node.Data == "option" && strings.HasPrefix(getNodeText(node), prefix) {
			return getAttribute(node, "value")
		}
	}
	return ""
}

// newRequest takes the names and values of further fields in turn.
func (f consoleForm) newRequest(fields ...string) *http.Request {
	encoded, address := f.fields.Encode(), f.page.session.baseURL+strings.TrimPrefix(f.action, "/_console")
	for i := 0; i < len(fields); i += 2 {
		encoded += "&" + fields[i] + "=" + url.QueryEscape(fields[i+1])
	}
	request, err := http.NewRequest(http.MethodGet, address+"?"+encoded, nil)
	if f.method == "post" {
		request, err = http.NewRequest(http.MethodPost, address, strings.NewReader(encoded))
	}
	require.NoError(f.page.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return request
}

func (f consoleForm) submitFields(expectedStatus int, fields ...string) consolePage {
	t, session := f.page.t, f.page.session
	t.Helper()
	return session.parsePage(t, expectedStatus, sendRequest(t, session.client, f.newRequest(fields...)))
}

func TestRepeatedFormUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(3), func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"a": {1}, "b": {2}, "c\xff\n": {3}}))
		owner, user := openConsole(t, federation, federation.GetUserProfile(ownerSite)), sim.GetUser("site03")
		requireAccess := func(isExpected bool, target string) {
			t.Helper()
			federation.RequireExit(t, map[bool]int{true: 0, false: 3}[isExpected], federation.GetUserProfile("site03"), "cat", target)
		}
		selectItems := func(items ...string) consolePage {
			var fields []string
			for _, item := range items {
				fields = append(fields, "item", url.QueryEscape(item))
			}
			return owner.openPage(t, http.StatusOK, "/browse/data").getForm("Share selected…").submitFields(http.StatusOK, fields...)
		}

		creation := selectItems("a", "c\xff\n").getForm("Create project")
		creation.submitFields(http.StatusConflict, "project", "study")
		creation.submitFields(http.StatusOK, "project", "paper")
		creation.submitFields(http.StatusOK, "project", "paper").getForm("Grant").submitFields(http.StatusOK, "user", user)
		requireAccess(true, "paper:data/c\xff\n")
		requireAccess(false, "paper:data/b")
		federation.RunAsUser(t, ownerSite, "project", "remove", "paper", "data/a")
		creation.submitFields(http.StatusOK, "project", "paper")
		requireAccess(false, "paper:data/a")

		selection, unusedSelection := selectItems("b"), selectItems("b")
		selection.getForm("Add files").submitFields(http.StatusOK, "project", selection.getOption("paper"))
		requireAccess(true, "paper:data/b")
		federation.RunAsUser(t, ownerSite, "project", "remove", "paper", "data/b")
		for _, page := range []consolePage{selection, unusedSelection} {
			page.getForm("Add files").submitFields(http.StatusConflict, "project", page.getOption("paper"))
			requireAccess(false, "paper:data/b")
		}
		federation.RunAsUser(t, ownerSite, "revoke", "paper", user)

		owner.openPage(t, http.StatusOK, "/groups").getForm("Create group").submitFields(http.StatusOK, "group", "lab")
		federation.RunAsUser(t, ownerSite, "project", "create", "lab-paper")
		federation.RunAsUser(t, ownerSite, "project", "add", "lab-paper", "data:a")
		federation.RunAsUser(t, ownerSite, "grant", "lab-paper", "group:lab")
		for _, shared := range []struct{ name, target, grantButton, revokeButton string }{
			{"paper", "paper:data/c\xff\n", "Grant", "Revoke"}, {"data", "data:a", "Grant", "Revoke"}, {"group:lab", "lab-paper:data/a", "Add", "Remove"},
		} {
			getForm := func(button string) consoleForm {
				return owner.openPage(t, http.StatusOK, "/sharing/"+shared.name).getForm(button)
			}
			grant, unusedGrant := getForm(shared.grantButton), getForm(shared.grantButton)
			for range 2 {
				require.Contains(t, grant.submitFields(http.StatusOK, "user", user, "role", "reader").getText("grants"), user)
			}
			requireAccess(true, shared.target)
			revocation := getForm(shared.revokeButton)
			for range 2 {
				require.NotContains(t, revocation.submitFields(http.StatusOK).getText("grants"), user)
			}
			for _, form := range []consoleForm{grant, unusedGrant} {
				require.Contains(t, form.submitFields(http.StatusConflict, "user", user, "role", "reader").getText("error"), "Nothing was changed")
				requireAccess(false, shared.target)
			}
			getForm(shared.grantButton).submitFields(http.StatusOK, "user", user, "expiry", "2100-01-31")
			revocation.submitFields(http.StatusConflict)
			requireAccess(true, shared.target)
			require.Contains(t, owner.openPage(t, http.StatusOK, "/sharing/"+shared.name).getText("grants"), "2100-01-31 23:59")
		}

		description := owner.openPage(t, http.StatusOK, "/about/paper").getForm("Save")
		description.submitFields(http.StatusOK, "title", "Soil", "listed", "on").getForm("Save").submitFields(http.StatusOK, "title", "Soil")
		description.submitFields(http.StatusConflict, "title", "Soil", "listed", "on")
		require.NotContains(t, string(federation.RunAsUser(t, readerSite, "search", "soil").Stdout), "paper")
	})
}

func TestFormsNeedTheirSessionAndRole(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(3), func(t *testing.T, federation *simtest.Federation) {
		root := federation.WriteFiles(t, "data", map[string][]byte{"a": {1}})
		require.NoError(t, os.Symlink("a", filepath.Join(root, "link")))
		shareFiles(t, federation, root)
		ownerProfile, user := federation.GetUserProfile(ownerSite), sim.GetUser("site03")
		owner, reader := openConsole(t, federation, ownerProfile), openConsole(t, federation, federation.GetUserProfile(readerSite))
		getGrantForm := func() consoleForm { return owner.openPage(t, http.StatusOK, "/sharing/study").getForm("Grant") }

		for header, value := range map[string]string{"Sec-Fetch-Site": "same-site", "Origin": "https://other.example"} {
			request := getGrantForm().newRequest("user", user)
			request.Header.Set(header, value)
			require.Equal(t, http.StatusForbidden, sendRequest(t, owner.client, request).status, header)
		}
		form := getGrantForm()
		form.page.session = openConsole(t, federation, ownerProfile)
		form.submitFields(http.StatusForbidden, "user", user)
		form = getGrantForm()
		form.fields.Del("token")
		form.submitFields(http.StatusForbidden, "user", user)
		owner.openPage(t, http.StatusNotFound, "/grant/study?"+getGrantForm().fields.Encode()+"&user="+user)
		require.NotContains(t, reader.openPage(t, http.StatusOK, "/sharing/study").getText(""), "Revoke")
		form = reader.openPage(t, http.StatusOK, "/groups").getForm("Create group")
		form.action = "/grant/study"
		form.submitFields(http.StatusForbidden, "user", user, "version", "1")
		reader.openPage(t, http.StatusForbidden, "/activity/study")
		getGrantForm().submitFields(http.StatusBadRequest, "user", user, "expiry", "tomorrow")
		federation.RequireExit(t, 3, federation.GetUserProfile("site03"), "ls", "study:")

		directory := owner.openPage(t, http.StatusOK, "/browse/data").getForm("Share selected…")
		directory.submitFields(http.StatusBadRequest)
		creation := directory.submitFields(http.StatusOK, "item", "link").getForm("Create project")
		require.Contains(t, creation.submitFields(http.StatusConflict, "project", "links").getText("error"), "data/link")
		creation.submitFields(http.StatusOK, "project", "links", "links", "content")
		require.Equal(t, []byte{1}, federation.RunAsUser(t, ownerSite, "cat", "links:data/a").Stdout)
	})
}

func TestConsoleTagsAVersionForAGuest(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"a": {1}, "b": {2}}))
		owner := openConsole(t, federation, federation.GetUserProfile(ownerSite))
		getTagForm := func() consoleForm { return owner.openPage(t, http.StatusOK, "/versions/study").getForm("Create tag") }
		outdated := getTagForm()
		require.Contains(t, outdated.submitFields(http.StatusForbidden, "tag", "v1").getText("error"), "data/b")
		federation.RunAsUser(t, ownerSite, "protect", "data:")
		federation.RunAsUser(t, ownerSite, "project", "remove", "study", "data/b")
		outdated.submitFields(http.StatusConflict, "tag", "v1")
		tag := getTagForm()
		for range 2 {
			require.Contains(t, tag.submitFields(http.StatusOK, "tag", "v1").getText("description"), "with 1 file")
		}

		invitation := owner.openPage(t, http.StatusOK, "/sharing/study").getForm("Create link")
		invitation.submitFields(http.StatusBadRequest, "tag", "v1")
		fields := []string{"tag", "v1", "label", "<b>reviewer", "expiry", time.Now().AddDate(0, 1, 0).Format(time.DateOnly)}
		guest := consoleSession{owner.client, invitation.submitFields(http.StatusOK, fields...).getText("guest-url")}
		require.Equal(t, []byte{1}, guest.sendRequest(t, http.MethodGet, "/files/data/a").body)
		federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
		grants := owner.openPage(t, http.StatusOK, "/sharing/study")
		require.Contains(t, grants.getText("grants"), "<b>reviewer")
		grants.getForm("Revoke").submitFields(http.StatusOK)
		require.NotEqual(t, guest.baseURL, invitation.submitFields(http.StatusOK, fields...).getText("guest-url"))
		require.Equal(t, http.StatusNotFound, guest.sendRequest(t, http.MethodGet, "/files/data/a").status)

		federation.RunAsUser(t, ownerSite, "project", "tag", "study", "v1", "--delete")
		tag.submitFields(http.StatusConflict, "tag", "v1")
		owner.openPage(t, http.StatusNotFound, "/about/study?tag=v1")
	})
}

func TestConsoleStartsAndCancelsJobs(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sim.NewTopology(5), func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"a": {1}}))
		owner := openConsole(t, federation, federation.GetUserProfile(ownerSite))
		getJobs := func() consolePage {
			time.Sleep(30 * time.Second)
			return owner.openPage(t, http.StatusOK, "/jobs")
		}
		getJobForm := func() consoleForm { return owner.openPage(t, http.StatusOK, "/versions/data").getForm("Save") }
		schedule, unusedSchedule := getJobForm(), getJobForm()
		for range 2 {
			schedule.submitFields(http.StatusOK, "interval", "24h")
		}
		jobs := getJobs()
		require.Regexp(t, `Schedule data: job \d+ scheduled Snapshot 1 .* every 24h, next at .* Cancel$`, jobs.getText("jobs"))
		require.Equal(t, []byte{1}, federation.RunAsUser(t, ownerSite, "cat", "data:a", "--source", "durable").Stdout)
		require.Empty(t, openConsole(t, federation, federation.GetUserProfile(readerSite)).openPage(t, http.StatusOK, "/jobs").getText("jobs"))

		require.Contains(t, jobs.getForm("Cancel").submitFields(http.StatusOK).getText("jobs"), "cancelled")
		schedule.submitFields(http.StatusOK, "interval", "24h")
		unusedSchedule.submitFields(http.StatusConflict, "interval", "24h")
		require.NotContains(t, getJobs().getText("jobs"), "Cancel")

		protect := getJobForm()
		federation.RunAsUser(t, ownerSite, "unprotect", "data:")
		protect.submitFields(http.StatusConflict)
		require.NotContains(t, getJobs().getText("jobs"), "succeeded")
	})
}

func TestConsoleSharesBeforeVersion4(t *testing.T) {
	t.Parallel()
	virtual.RunAtVersion3(t, sim.NewTopology(3), func(t *testing.T, federation *simtest.Federation) {
		shareFiles(t, federation, federation.WriteFiles(t, "data", map[string][]byte{"a": {1}}))
		owner, user := openConsole(t, federation, federation.GetUserProfile(ownerSite)), sim.GetUser("site03")
		selection := owner.openPage(t, http.StatusOK, "/browse/data").getForm("Share selected…").submitFields(http.StatusOK, "item", "")
		grant := selection.getForm("Create project").submitFields(http.StatusOK, "project", "paper").getForm("Grant")
		revocation := grant.submitFields(http.StatusOK, "user", user).getForm("Revoke")
		reader := openConsole(t, federation, federation.GetUserProfile("site03"))
		require.Equal(t, "\x01", decodeArchive(t, reader.sendRequest(t, http.MethodGet, "/archive/paper"))["paper/data/a"])
		revocation.submitFields(http.StatusOK)
		grant.submitFields(http.StatusConflict, "user", user)
		reader.openPage(t, http.StatusNotFound, "/archive/paper")

		for _, refusal := range []consolePage{
			owner.openPage(t, http.StatusServiceUnavailable, "/jobs"),
			owner.openPage(t, http.StatusOK, "/groups").getForm("Create group").submitFields(http.StatusServiceUnavailable, "group", "lab"),
		} {
			require.Contains(t, refusal.getText("error"), "until its upgrade to version 4 is complete")
		}
	})
}
