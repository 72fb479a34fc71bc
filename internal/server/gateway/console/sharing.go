package console

import (
	"context"
	"slices"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
)

type grantsView struct {
	Header nameHeader
	client.GrantList
	Forms formSource
	// Groups are the viewer's.
	Groups []client.Group
	// Tags are those for which the viewer can create a guest, latest first.
	Tags []client.Tag
	// The core decides what a form may do. These only hide the forms that it would refuse.
	CanGrant, CanRevoke bool
}

// HasExpiry reports whether a user or group has a last day.
func (v grantsView) HasExpiry() bool {
	return slices.ContainsFunc(v.Grants, func(grant client.Grant) bool { return !grant.Expiry.IsZero() && !names.IsGuest(grant.User) })
}

// includesViewer reports whether grantee is the viewer, or one of groups, which are the viewer's.
func (e *exchange) includesViewer(grantee string, groups []client.Group) bool {
	return grantee == e.viewer.GetUser() || slices.ContainsFunc(groups, func(group client.Group) bool { return group.Name == grantee })
}

// showGrants shows who can read a project or collection, or the members of a group.
func showGrants(ctx context.Context, e *exchange) (err error) {
	name, user := e.request.PathValue("name"), e.viewer.GetUser()
	var view grantsView
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
	}
	if view.GrantList, err = e.viewer.GetGrants(ctx, name); err != nil {
		return err
	}
	if names.IsGroup(name) {
		view.Header = nameHeader{Name: name, Owner: view.Owner, Tab: "sharing", IsGroup: true, IsOwner: view.Owner == user}
	} else if view.Header, err = e.loadHeader(ctx, "sharing"); err != nil {
		return err
	} else if view.Groups, err = e.viewer.ListGroups(ctx); err != nil {
		return err
	}
	view.CanRevoke = view.Header.IsOwner || slices.ContainsFunc(view.Grants, func(grant client.Grant) bool {
		return grant.Role == client.RoleManager && e.includesViewer(grant.User, view.Groups)
	})
	view.Header.isManager = view.CanRevoke
	view.CanGrant = view.Header.IsOwner || view.CanRevoke && (view.Header.IsProject || view.Header.IsGroup)
	if view.CanGrant && view.Header.IsProject {
		if view.Tags, err = e.viewer.ListTags(ctx, name); err != nil {
			return err
		}
		slices.Reverse(view.Tags)
	}
	return e.renderPage("sharing", "Access to "+name, view)
}

// parseExpiry returns the end of a day in UTC, or the zero time for "".
func parseExpiry(date string) (time.Time, error) {
	if date == "" {
		return time.Time{}, nil
	}
	start, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return time.Time{}, errcode.New(errcode.Invalid, "the last day is %.40q, expected YYYY-MM-DD", date)
	}
	return start.Add(24*time.Hour - time.Second), nil
}

func setGrant(ctx context.Context, e *exchange) (_ string, err error) {
	name := e.request.PathValue("name")
	grant := client.Grant{User: e.getField("user"), Role: client.Role(e.getField("role")), WithSnapshots: e.getField("snapshots") != ""}
	grant.RemovesSnapshots = !grant.WithSnapshots && grant.Role == client.RoleReader
	if grant.Expiry, err = parseExpiry(e.getField("expiry")); err != nil {
		return "", err
	}
	if grant.RemovesExpiry = e.getField("permanent") != ""; grant.RemovesExpiry && !grant.Expiry.IsZero() {
		return "", errcode.New(errcode.Invalid, "the form both sets and removes the last day")
	}
	if grant.ReadVersion, err = parseVersion(e.getField("version")); err != nil {
		return "", err
	}
	_, err = e.viewer.SetGrant(ctx, name, grant)
	return e.finishGrantChange(getPageURL("sharing", name), err)
}

func revokeGrant(ctx context.Context, e *exchange) (string, error) {
	name, user := e.request.PathValue("name"), e.getField("user")
	err := e.viewer.RevokeGrant(ctx, name, user)
	if user == e.viewer.GetUser() {
		return e.finishGrantChange(PathPrefix+"/", err)
	}
	return e.finishGrantChange(getPageURL("sharing", name), err)
}

// createGuest answers with the guest's URL itself, since a redirection would have to store or expose the secret.
func createGuest(ctx context.Context, e *exchange) (_ string, err error) {
	var view struct {
		client.GuestOptions
		Project, URL string
	}
	view.Project, view.Tag, view.Label = e.request.PathValue("name"), e.getField("tag"), e.getField("label")
	if view.Expiry, err = parseExpiry(e.getField("expiry")); err != nil {
		return "", err
	}
	if view.ReadVersion, err = parseVersion(e.getField("version")); err != nil {
		return "", err
	}
	_, secret, err := e.viewer.CreateGuest(ctx, view.Project, view.GuestOptions)
	if err != nil {
		return "", err
	}
	view.URL = e.console.options.URL + client.GuestPathPrefix + secret
	return "", e.renderPage("guest", "New guest of "+view.Project, view)
}

func showGroups(ctx context.Context, e *exchange) (err error) {
	var view struct {
		Groups []client.Group
		Forms  formSource
	}
	if view.Forms, err = e.prepareForms(ctx); err != nil {
		return err
	}
	if view.Groups, err = e.viewer.ListGroups(ctx); err != nil {
		return err
	}
	return e.renderPage("groups", "Groups", view)
}

func createGroup(ctx context.Context, e *exchange) (string, error) {
	name := names.JoinGroupName(e.getField("group"))
	return getPageURL("sharing", name), e.viewer.CreateGroup(ctx, name)
}

// deleteName deletes a project or a group.
func deleteName(ctx context.Context, e *exchange) (string, error) {
	name, confirmation := e.request.PathValue("name"), e.getField("confirmation")
	switch {
	case names.IsGroup(name) && names.JoinGroupName(confirmation) == name:
		return PathPrefix + "/groups", e.viewer.DeleteGroup(ctx, name)
	case confirmation == name && e.getField("frozen") != "":
		return PathPrefix + "/", e.viewer.DeleteFrozenProject(ctx, name)
	case confirmation == name:
		return PathPrefix + "/", e.viewer.DeleteProject(ctx, name)
	}
	return "", errcode.New(errcode.Invalid, "nothing was deleted, because the confirmation is %.80q, expected %q", confirmation, name)
}
