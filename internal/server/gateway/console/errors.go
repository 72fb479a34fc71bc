package console

import (
	"context"
	"errors"
	"net/http"
	"path"
	"strings"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

type link struct{ Label, URL string }

type errorView struct {
	Message string
	// Details is the error's own text, if Message replaces it.
	Details string
	Links   []link
}

// adviceReplacer turns the flags that the refusals of forms advise into the controls of those forms.
var adviceReplacer = strings.NewReplacer(
	"pass --links keep", "choose “share only the link”", "--links keep", "“share only the link”", "--links content", "“share its target too”",
	"also pass --role reader", "also choose the role reader", "pass --allow-frozen", "check “It is frozen”",
	"with --with-snapshots", "with “Also snapshots and deleted files”", ", or pass --allow-unprotected", "",
	" (--no-scan pins the index as it is)", "", "pin a saved version with --snapshot", "select a saved version under Snapshots",
	"; --since a later time avoids it", "; fewer days avoid it",
	"with 'fedstore group remove'", "under Groups",
)

func showUnknownPage(context.Context, *exchange) error {
	return errcode.New(errcode.NotFound, "the console has no page with this address")
}

// explainError says what has happened in a researcher's terms, and how to go on.
func (e *exchange) explainError(err error) errorView {
	request := e.request
	view, retry := errorView{Message: adviceReplacer.Replace(err.Error())}, *request.URL
	isForm, query := request.Method == http.MethodPost, retry.Query()
	switch code := errcode.Get(err); {
	case errors.Is(err, client.ErrOutdatedCommand):
		view.Message = "Nothing was changed, because someone has made a conflicting change since this form was shown."
	case errors.Is(err, web.ErrUnreadableEntries):
		query.Set("incomplete", "1")
		retry.RawQuery = query.Encode()
		view.Links = []link{{"Download the other files", retry.RequestURI()}}
	case errors.Is(err, web.ErrOriginOffline) && isForm:
		view.Message = "Nothing was changed, because the files must be scanned first.\n" + view.Message
	case errors.Is(err, web.ErrOriginOffline):
		view.Message = "The download needs files that have no saved copy.\n" + view.Message
		view.Links = []link{{"Try again", retry.RequestURI()}}
	case errors.Is(err, errStillCounting):
		view.Links = []link{{"Try again", retry.RequestURI()}}
	case errors.Is(err, errOriginalChanged):
		view.Message = "An original has been edited since it was shared, and the shared version has no saved copy. After its owner's " +
			"next scan the other files are offered, and after an update of the project all.\n" + view.Message
	case code == errcode.VersionChanged && query.Has("version"):
		query.Del("version")
		retry.RawQuery = query.Encode()
		view.Message = "Files have been added to the project, changed or removed since the previous page was shown."
		view.Links = []link{{"Continue with the new version", retry.RequestURI()}}
	case code == errcode.Unavailable && isForm:
		view.Message, view.Details = "Part of the federation does not answer, so this change may or may not have been made. "+
			"It is safe to reload this page, which submits the form again.", view.Message
	case code == errcode.Unavailable:
		view.Message, view.Details = "Part of the federation does not answer at the moment. Sites shows what is down.", view.Message
		view.Links = []link{{"Try again", retry.RequestURI()}, {"Sites", PathPrefix + "/sites"}}
	}
	if view.Details != "" && e.viewer != nil && !e.hasVersion4() {
		view.Message += "\nThe federation also lacks groups, descriptions, guests and jobs until its upgrade to version 4 is complete."
	}
	if name := request.PathValue("name"); name != "" {
		view.Links = append(view.Links, getReturnLink(request, name))
	}
	view.Links = append(view.Links, link{"Home", PathPrefix + "/"})
	return view
}

func (e *exchange) hasVersion4() bool {
	return version.Decode(e.viewer.Profile.Trust.GetRegistry().GetFederationVersion()) >= version.V4
}

// getReturnLink leads to the page that has the link or form of request.
func getReturnLink(request *http.Request, name string) link {
	switch pageName, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, PathPrefix+"/"), "/"); pageName {
	case "grant", "revoke", "guest", "delete":
		return link{"Show the current access", getPageURL("sharing", name)}
	case "tag":
		return link{"Show the current tags", getPageURL("versions", name)}
	case "protect":
		return link{"Show the current jobs", jobsPath}
	case "describe":
		return link{"Show the current description", getPageURL("about", name)}
	case "download":
		if location, err := parseLocation(request); err == nil {
			directory, _ := path.Split(location.Path)
			return link{"Back to the directory", location.WithPath(strings.TrimSuffix(directory, "/")).GetURL("browse")}
		}
	case "archive", "select", "create", "add", "remove":
		if location, err := parseLocation(request); err == nil {
			return link{"Back to the directory", location.GetURL("browse")}
		}
	}
	return link{"Files of " + name, getPageURL("browse", name)}
}

// maxListedFailureCount bounds the paths that an error page names.
const maxListedFailureCount = 20

// failureList collects the paths for which a change fails.
type failureList struct {
	lines []string
	// count includes the failures beyond lines. absentCount is that of the paths that do not exist.
	count, absentCount int
}

func (l *failureList) addFailure(failure client.FileFailure) {
	if l.count++; errcode.Get(failure.Err) == errcode.NotFound {
		l.absentCount++
	}
	if len(l.lines) < maxListedFailureCount {
		l.lines = append(l.lines, escapeName(failure.Path)+": "+escapeText(failure.Err.Error()))
	}
}

// wrapError adds the paths to err, which may be nil.
func (l *failureList) wrapError(err error) error {
	if err == nil || len(l.lines) == 0 {
		return err
	}
	code := errcode.Get(err)
	if code == errcode.Other { // The paths have different failures, or a link was refused.
		code = errcode.Conflict
	}
	return errcode.New(code, "%w\n%s", err, strings.Join(l.lines, "\n"))
}
