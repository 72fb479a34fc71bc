package s3

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/timing"
)

// Some clients rely on properties of Amazon S3 that these buckets lack. This file keeps their results right.

// mayOverlayReplies reports whether the client repeats a GET whose connection has closed, and writes the reply over
// the first one without truncating it. s3transfer does that, but cannot run on aiobotocore, which s3fs uses.
func (c *call) mayOverlayReplies() bool {
	agent := c.request.UserAgent()
	return c.request.Method == http.MethodGet && !strings.HasPrefix(agent, "aiobotocore/") &&
		(strings.Contains(strings.ToLower(agent), "botocore") || strings.HasPrefix(agent, "aws-cli/"))
}

// setContentAttribute makes `s3cmd sync` download entry. With an ETag that is no MD5 hash, it compares only sizes,
// unless a HEAD reply has this attribute. No local file matches its value. s3cmd sends no User-Agent.
func (c *call) setContentAttribute(entry *client.Entry) {
	if c.request.UserAgent() == "" {
		c.response.Header()["x-amz-meta-s3cmd-attrs"] = []string{"md5:blake3" + entry.Hash}
	}
}

// waitForListingTime returns the LastModified for all objects of a listing that this request begins, or the zero time for
// their mtimes. s5cmd takes that field for the time of an upload: it omits an object if that follows its first page,
// and keeps a local file of equal size unless that follows its download. The end of the signed second, which is on
// the client's clock, does neither, provided that the reply waits for it.
func (c *call) waitForListingTime() time.Time {
	signedTime, err := time.Parse(timestampLayout, c.request.Header.Get("X-Amz-Date"))
	if err != nil || !mayBeS5cmd(c.request) {
		return time.Time{}
	}
	_ = timing.Sleep(c.request.Context(), time.Second) // The listing reports a cancellation.
	return signedTime.Add(time.Second)
}

// mayBeS5cmd is true for every user of its SDK, whose User-Agent s5cmd sends.
func mayBeS5cmd(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "aws-sdk-go/")
}

// adaptListingError returns the reply for failure. `s5cmd sync` takes every code but AccessDenied and NoSuchBucket
// for the end of the listing: it exits with code 0, and --delete removes the remaining local files. Its SDK retries
// by the status, which therefore stays.
func adaptListingError(request *http.Request, failure *apiError) *apiError {
	const stoppingCode = "AccessDenied"
	target := parseTarget(request)
	if !mayBeS5cmd(request) || request.Method != http.MethodGet || target.Name == "" || target.Path != "" ||
		failure.Code == stoppingCode || failure.status == http.StatusNotImplemented {
		return failure
	}
	return &apiError{status: failure.status, Code: stoppingCode, Message: failure.Error()}
}

// listingTimeSeparator is in no key, common prefix or token.
const listingTimeSeparator = "//@"

// appendListingTime passes listingTime to the page that follows position, which is a marker or a token.
func appendListingTime(position string, listingTime time.Time) string {
	if listingTime.IsZero() {
		return position
	}
	return fmt.Sprint(position, listingTimeSeparator, listingTime.Unix())
}

// cutListingTime reverses appendListingTime.
func cutListingTime(text string) (position string, listingTime time.Time) {
	position, suffix, _ := strings.Cut(text, listingTimeSeparator)
	if seconds, err := strconv.ParseInt(suffix, 10, 64); err == nil {
		return position, time.Unix(seconds, 0)
	}
	return text, time.Time{}
}
