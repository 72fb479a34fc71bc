package system

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim/memnet"
	"github.com/fedstore/fedstore/test/virtual"
)

const (
	// kindGuest has, for a PROJECT, a label and the detail "TAG CREATOR", whether that guest exists.
	kindGuest = "guest"
	// kindGuestPolicy has, for a COLLECTION or SITE, the last of "allow" and "forbid". No command reads it back.
	kindGuestPolicy = "guest policy"
)

// guestLink is the output of `guest create`.
type guestLink struct {
	ID, URL string
	CAFile  string `json:"ca_file"`
}

func init() {
	registerAction("guest create", 3, func(w *world) *operation { return w.newGuestCreate() }, "guest create")
	registerAction("guest revoke", 2, func(w *world) *operation {
		if len(w.state.listFacts(kindGuest)) == 0 {
			w.runOperation(w.newGuestCreate(), "")
		}
		guest := chooseOne(w, w.state.listFacts(kindGuest)...)
		if w.guestIDs[guest] == "" {
			return nil
		}
		o := w.newUserOperation(w.chooseActor(guest.name), []string{guest.name}, "guest", "revoke", guest.name, w.guestIDs[guest])
		o.apply = func(s state) verdict {
			result := max(s.requireRole(o.user, guest.name, "manager"), mayFailIf(s[guest] != isSet))
			delete(s, guest)
			return result
		}
		return o
	}, "guest revoke")
	registerAction("guest policy", 2, func(w *world) *operation {
		name := chooseOne(w, w.chooseCollection(), w.chooseCollection(), getSite(owners[0]))
		if w.state[newFact(kindGuestPolicy, name)] == "forbid" {
			return w.newGuestPolicy(name, "allow")
		}
		return w.newGuestPolicy(name, chooseOne(w, "allow", "forbid"))
	}, "guest allow", "guest forbid")
}

// newGuestCreate first tries to tag a project that has no tag.
func (w *world) newGuestCreate() *operation {
	project := w.chooseProject()
	if len(w.state.listVersions(project)) == 1 {
		w.runOperation(w.newTag(w.getOwner(project), project, chooseOne(w, tags...)), "")
	}
	_, tag, _ := strings.Cut(chooseOne(w, w.state.listVersions(project)[1:]...), "@")
	return w.newGuest(w.chooseContributor(project), project, cmp.Or(tag, tags[0]))
}

func (w *world) newGuest(user, project, tag string) *operation {
	label := fmt.Sprint("guest", w.allocateID())
	guest := fact{kindGuest, project, label, tag + " " + user}
	o := w.newUserOperation(user, []string{project}, "guest", "create", project, "--tag", tag, "--expires", "30d", "--label", label)
	o.apply = func(s state) verdict {
		var link guestLink
		if o.result.ExitCode == 0 && o.result.DecodeJSON(&link) == nil {
			w.guestLinks[guest] = link
		}
		s[guest] = isSet
		return max(s.requireVersion4(), s.requireCreator(guest), s.requireGuestPolicies(guest, s.requireValue(newFact(kindOriginalOwner, project), isSet)))
	}
	o.buildOpposite = func() *operation { return w.newTagDeletion(w.getOwner(project), project, tag) }
	return o
}

func (w *world) newGuestPolicy(name, policy string) *operation {
	o := w.newAdminOperation(name, "guest", policy)
	if slices.Contains(collections, name) {
		o = w.newUserOperation(w.chooseActor(name), []string{name}, "guest", policy, name)
	}
	o.names = append(o.names, w.listProjects()...)
	o.apply = func(s state) verdict {
		if s[newFact(kindGuestPolicy, name)] = policy; o.user == "" {
			return s.requireVersion4()
		}
		return max(s.requireVersion4(), s.requireOwner(o.user, name))
	}
	o.buildOpposite = func() *operation {
		return w.newGuestPolicy(name, map[string]string{"allow": "forbid", "forbid": "allow"}[policy])
	}
	return o
}

// requireCreator returns mustFail if the tag of guest is absent, or its creator may not grant.
func (s state) requireCreator(guest fact) verdict {
	tag, creator, _ := strings.Cut(guest.detail, " ")
	return max(s.requireRole(creator, guest.name, "manager"), s.requireValue(newPathFact(kindTag, guest.name, tag), isSet))
}

// requireGuestPolicies returns mustFail if a policy forbids guest. The model lacks the withdrawn items, which count too.
// managerTrust says whether the collections of the project's owner allow it by default.
func (s state) requireGuestPolicies(guest fact, managerTrust verdict) verdict {
	tag, creator, _ := strings.Cut(guest.detail, " ")
	result := s.requireValue(newFact(kindGuestPolicy, getSite(creator)), "", "allow")
	for _, collection := range collections {
		owner, policy := s[newFact(kindOwner, collection)], newFact(kindGuestPolicy, collection)
		isTrusted := max(s.requireValue(newFact(kindOwner, guest.name), owner), managerTrust)
		isOwn := min(s.requireValue(newFact(kindOwner, collection), creator), isTrusted)
		isAllowed := max(min(s.requireValue(policy, "allow"), max(s.requireValue(policy, ""), isOwn)), mayFailIf(s[newFact(kindGuestPolicy, getSite(owners[0]))] != ""))
		items := itemSet{s, guest.name + "@" + tag, collection}.getTree()
		if !slices.ContainsFunc(slices.Collect(maps.Values(items)), func(content string) bool { return content != unknown }) {
			isAllowed = min(isAllowed, mayFail)
		}
		result = max(result, isAllowed)
	}
	return result
}

// kindOriginalOwner is set for a project that was created under version 5 and never transferred. Only then do the
// collections of its owner allow the guests of its managers by default.
const kindOriginalOwner = "original-owner"

// endGuests follows each operation. A guest that has lost its tag or its creator's right never returns.
func (s state) endGuests() {
	for _, guest := range s.listFacts(kindGuest) {
		if result := s.requireCreator(guest); result == mustFail {
			delete(s, guest)
		} else if result == mayFail {
			s[guest] = unknown
		}
	}
}

func (w *world) observeGuests(observed observation, profile, project string) {
	observed.addScope(kindGuest, project)
	for _, listed := range queryLines[struct{ ID, Tag, Label, Creator string }](w, profile, "guest", "list", project) {
		guest := fact{kindGuest, project, listed.Label, listed.Tag + " " + listed.Creator}
		observed.addValue(guest, isSet)
		w.guestIDs[guest] = listed.ID
	}
}

func (w *world) newBrowser(host *memnet.Host, certificatePath string) *http.Client {
	certificate, err := os.ReadFile(certificatePath)
	require.NoError(w.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true,
	}}
}

// getLandingStatus returns the HTTP status of a guest's URL, or 0.
func (w *world) getLandingStatus(link guestLink) int {
	host := virtual.GetNetwork(w.Federation).NewHost("guest", "")
	defer host.Close()
	response, err := w.newBrowser(host, link.CAFile).Get(link.URL)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

// checkGuests requires that each guest of names, or of all if that is empty, is refused if s forbids it. With
// expectsAccess it requires instead that those are served which s permits.
func (w *world) checkGuests(s state, names []string, expectsAccess bool) {
	for guest, link := range w.guestLinks {
		if len(names) > 0 && !slices.Contains(names, guest.name) {
			continue
		}
		// A transfer ends the owner's default, unless it or the new owner's role precedes version 5, or a restore has repeated it.
		managerTrust := s.requireValue(newFact(kindOriginalOwner, guest.name), isSet)
		if w.startsAtVersion3 || w.lastRestoreID != "" {
			managerTrust = min(managerTrust, mayFailIf(s[newFact(kindTransferred, guest.name)] != ""))
		}
		switch max(s.requireValue(guest, isSet), s.requireCreator(guest), s.requireGuestPolicies(guest, managerTrust)) {
		case mustFail:
			w.requireThat(expectsAccess || w.getLandingStatus(link) != http.StatusOK, "%v has no access, but is served", guest)
		case mustSucceed:
			if expectsAccess {
				status := w.getLandingStatus(link)
				w.requireThat(status == http.StatusOK, "%v has access, but gets status %d", guest, status)
			}
		}
	}
}
