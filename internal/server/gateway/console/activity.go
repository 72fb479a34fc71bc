package console

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
)

const (
	defaultActivityDayCount = 30
	maxActivityDayCount     = 36500
	// maxShownPathCount bounds the paths in the row of one record.
	maxShownPathCount = 5
	// A read of a source has its own row unless it follows one of the last maxRecentDownloadCount downloads within maxSourceReadDelay.
	maxRecentDownloadCount = 32
	maxSourceReadDelay     = time.Minute
)

type activityView struct {
	Header   nameHeader
	DayCount int
	// Path and User select the records, unless they are empty.
	Path, User string
	// Records are the last pageEntryCount of MatchCount before the page's end, latest first.
	Records    []client.AuditRecord
	MatchCount uint64
	OlderURL   string
	// UnreachableSites and Loss say which records are missing.
	UnreachableSites []string
	Loss             string
	// IsPathAbsent is set if no current file has Path.
	IsPathAbsent bool
	// GuestLabels has those of the current guests.
	GuestLabels map[string]string
}

// showActivity shows who was authorized to read what, and the changes of access.
func showActivity(ctx context.Context, e *exchange) (err error) {
	query, name := e.request.URL.Query(), e.request.PathValue("name")
	view := activityView{User: strings.TrimSpace(query.Get("user")), Header: nameHeader{Name: name, Tab: "activity", IsGroup: true, isManager: true}}
	view.DayCount, err = strconv.Atoi(cmp.Or(query.Get("days"), strconv.Itoa(defaultActivityDayCount)))
	if err != nil || view.DayCount <= 0 || view.DayCount > maxActivityDayCount {
		return errcode.New(errcode.Invalid, "days is %.40q, expected 1 to %d", query.Get("days"), maxActivityDayCount)
	}
	endNanos, err := strconv.ParseInt(cmp.Or(query.Get("before"), "0"), 10, 64)
	if err != nil {
		return errcode.New(errcode.Invalid, "before is %.40q, expected that of an earlier page", query.Get("before"))
	}
	selected, err := parseLocation(e.request)
	if err != nil {
		return err
	}
	if view.Path = selected.Path; !names.IsGroup(name) {
		if err := withReadTimeout(func(ctx context.Context, e *exchange) error { return view.loadName(ctx, e, selected) })(ctx, e); err != nil {
			return err
		}
	}
	var downloads downloadMerger
	since := time.Now().AddDate(0, 0, -view.DayCount)
	view.UnreachableSites, err = e.viewer.ReadPathAudit(ctx, selected.Target, since, func(record client.AuditRecord) error {
		if !downloads.isPartOfDownload(record) && (endNanos == 0 || record.Time.UnixNano() < endNanos) && strings.Contains(record.User, view.User) {
			view.addRecord(record)
		}
		return nil
	})
	if errors.Is(err, client.ErrUnknownAuditPath) {
		view.IsPathAbsent = true
	} else if err != nil && view.MatchCount == 0 {
		return err
	} else if err != nil {
		view.Loss = err.Error()
	}
	if slices.Reverse(view.Records); view.MatchCount > uint64(len(view.Records)) {
		oldest := strconv.FormatInt(view.Records[len(view.Records)-1].Time.UnixNano(), 10)
		view.OlderURL = selected.GetURL("activity", "days", strconv.Itoa(view.DayCount), "user", view.User, "before", oldest)
	}
	return e.renderPage("activity", "Activity of "+name, view)
}

// loadName reads what the page shows of a collection or project beside its records.
func (v *activityView) loadName(ctx context.Context, e *exchange, selected location) (err error) {
	if err := e.verifyMajority(ctx, selected.Name); err != nil {
		return err
	}
	if v.Header, err = e.loadHeader(ctx, "activity"); err != nil {
		return err
	}
	v.IsPathAbsent = v.Path != "" && errcode.Get(selected.requireDirectory(ctx, e)) == errcode.NotFound
	if !v.Header.IsProject || !e.hasVersion4() {
		return nil
	}
	list, err := e.viewer.GetGrants(ctx, selected.Name)
	v.GuestLabels = map[string]string{}
	for _, grant := range list.Grants {
		v.GuestLabels[grant.User] = grant.Label
	}
	return err
}

// downloadMerger recognizes the records of a download's sources, which say nothing beyond its own record.
type downloadMerger struct {
	// recent has the last maxRecentDownloadCount records of downloads.
	recent []client.AuditRecord
}

// isPartOfDownload takes records in time order.
func (m *downloadMerger) isPartOfDownload(record client.AuditRecord) bool {
	if record.Action == "fetch" && !record.IsUnconfirmed {
		m.recent = append(m.recent[max(len(m.recent)+1-maxRecentDownloadCount, 0):], record)
	}
	if !strings.HasPrefix(record.Action, "read-") || len(record.Paths) == 0 || record.OmittedPathCount > 0 {
		return false
	}
	return slices.ContainsFunc(m.recent, func(download client.AuditRecord) bool {
		isOutside := func(path string) bool {
			return !slices.ContainsFunc(download.Paths, func(root string) bool { return names.IsWithin([]byte(path), []byte(root)) })
		}
		return download.User == record.User && download.Name == record.Name && record.Time.Sub(download.Time) < maxSourceReadDelay &&
			!slices.ContainsFunc(record.Paths, isOutside)
	})
}

// describeAction renames the audit log's reads. A download has a record for its request, and one for each source.
func describeAction(action string) string {
	return cmp.Or(map[string]string{
		"fetch": "download", "read-origin": "read of the original", "read-fragments": "read of the copy", "read-keys": "key of the copy",
	}[action], action)
}

// addRecord takes records in time order. It drops those of one time together, so that pages divide at a time.
func (v *activityView) addRecord(record client.AuditRecord) {
	if record.IsUnconfirmed {
		record.Action = describeAction(record.Action) + " (may have been refused, or have failed)"
	}
	if len(record.Paths) > maxShownPathCount {
		record.OmittedPathCount += uint64(len(record.Paths) - maxShownPathCount)
		record.Paths = slices.Clone(record.Paths[:maxShownPathCount])
	}
	v.Records, v.MatchCount = append(v.Records, record), v.MatchCount+1
	if oldest := v.Records[0].Time; len(v.Records) > pageEntryCount && oldest.Before(record.Time) {
		for v.Records[0].Time.Equal(oldest) {
			v.Records = v.Records[1:]
		}
	}
}
