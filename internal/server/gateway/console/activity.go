package console

import (
	"cmp"
	"context"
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
}

// showActivity shows who was authorized to read what, and the changes of access.
func showActivity(ctx context.Context, e *exchange) (err error) {
	query, name := e.request.URL.Query(), e.request.PathValue("name")
	view := activityView{User: strings.TrimSpace(query.Get("user")), Header: nameHeader{Name: name, Tab: "activity", IsGroup: true}}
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
		if err := e.verifyMajority(ctx, name); err != nil {
			return err
		}
		if view.Header, err = e.loadHeader(ctx, "activity"); err != nil {
			return err
		}
	}
	since := time.Now().AddDate(0, 0, -view.DayCount)
	view.UnreachableSites, err = e.viewer.ReadPathAudit(ctx, selected.Target, since, func(record client.AuditRecord) error {
		if (endNanos == 0 || record.Time.UnixNano() < endNanos) && strings.Contains(record.User, view.User) {
			view.addRecord(record)
		}
		return nil
	})
	if err != nil && view.MatchCount == 0 {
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

// describeAction renames the audit log's reads. A download has a record for its request, and one for each source.
func describeAction(action string) string {
	return cmp.Or(map[string]string{
		"fetch": "download", "read-origin": "read of the original", "read-fragments": "read of the copy", "read-keys": "key of the copy",
	}[action], action)
}

// addRecord takes records in time order. It drops those of one time together, so that pages divide at a time.
func (v *activityView) addRecord(record client.AuditRecord) {
	if record.IsUnconfirmed {
		record.Action = describeAction(record.Action) + " (may have been refused)"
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
