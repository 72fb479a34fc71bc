package web

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// s3Client signs requests with the library of the AWS SDKs.
type s3Client struct {
	Endpoint        string `json:"endpoint"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	CAFile          string `json:"ca_file"`

	http      *http.Client
	clockSkew time.Duration
}

func newS3Client(t *testing.T, federation *simtest.Federation, site string, flags ...string) *s3Client {
	client := &s3Client{}
	require.NoError(t, federation.RunJSON(t.Context(), federation.GetUserProfile(site), client, append([]string{"s3", "credentials"}, flags...)...))
	client.http = newHTTPClient(t, client.CAFile)
	return client
}

func (c *s3Client) sendRequest(t require.TestingT, method, target string, headers ...string) reply {
	return sendRequest(t, c.http, c.signRequest(t, method, target, headers...))
}

// signRequest takes an encoded target, and header names alternating with their values.
func (c *s3Client) signRequest(t require.TestingT, method, target string, headers ...string) *http.Request {
	request, err := http.NewRequest(method, c.Endpoint+target, nil)
	require.NoError(t, err)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	signer := sigv4.New(func(options *v4.SignerOptions) {
		options.DisableDoublePathEscape, options.AddPayloadHashHeader = true, true
	})
	require.NoError(t, signer.SignRequest(&sigv4.SignRequestInput{
		Request: request, Service: "s3", Region: "anywhere", Time: time.Now().Add(c.clockSkew),
		Credentials: credentials.Credentials{AccessKeyID: c.AccessKeyID, SecretAccessKey: c.SecretAccessKey},
	}))
	return request
}

func requireError(t *testing.T, actual reply, expectedStatus int, expectedCode string) {
	t.Helper()
	require.Contains(t, string(actual.body), "<Code>"+expectedCode+"</Code>")
	require.Equal(t, expectedStatus, actual.status)
}

// listItems returns the keys and common prefixes of all pages.
func (c *s3Client) listItems(t require.TestingT, query url.Values) (items []string) {
	for {
		response := c.sendRequest(t, http.MethodGet, "/data?"+strings.ReplaceAll(query.Encode(), "+", "%20"))
		require.Equal(t, http.StatusOK, response.status, "%s", response.body)
		var page struct {
			Keys                              []string `xml:"Contents>Key"`
			Prefixes                          []string `xml:"CommonPrefixes>Prefix"`
			IsTruncated                       bool
			NextMarker, NextContinuationToken string
		}
		require.NoError(t, xml.Unmarshal(response.body, &page))
		var pageItems []string
		for _, item := range append(page.Keys, page.Prefixes...) {
			decoded, err := url.QueryUnescape(item)
			require.NoError(t, err)
			pageItems = append(pageItems, decoded)
		}
		require.True(t, slices.IsSorted(pageItems[:len(page.Keys)]) && slices.IsSorted(pageItems[len(page.Keys):]))
		items = append(items, slices.Sorted(slices.Values(pageItems))...)
		if !page.IsTruncated {
			return items
		}
		marker, _ := url.QueryUnescape(page.NextMarker)
		query.Set("marker", marker)
		query.Set("continuation-token", page.NextContinuationToken)
	}
}

func TestS3ListingEqualsModel(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{}
	for _, key := range []string{"a.b", "a/a", "a/a.b/b", "a/b/a", "a/b/b.a", "a/b+ %", "a0", "ab/b", "b/\n", "b/\xff/a", "é", "\xff\xff\xff/a"} {
		files[key] = nil
	}
	federation := startFederation(t, 2, files)
	directory := filepath.Join(federation.PublishRoot, "data")
	require.NoError(t, os.Mkdir(filepath.Join(directory, "a/empty"), 0o755))
	require.NoError(t, os.Symlink("a", filepath.Join(directory, "a/link")))
	federation.RunAsUser(t, ownerSite, "publish", directory, "--name", "data")
	client, keys := newS3Client(t, federation, ownerSite), slices.Sorted(maps.Keys(files))

	keyParts := rapid.Custom(func(r *rapid.T) string {
		key := rapid.SampledFrom(keys).Draw(r, "key")
		return key[:rapid.IntRange(0, len(key)).Draw(r, "size")] + rapid.SampledFrom([]string{"", "", "", "", "/", "z", "\x00"}).Draw(r, "suffix")
	})
	rapid.Check(t, func(r *rapid.T) {
		prefix, delimiter := keyParts.Draw(r, "prefix"), rapid.SampledFrom([]string{"", "/", "/", ".", "b/"}).Draw(r, "delimiter")
		after := rapid.OneOf(rapid.Just(""), keyParts).Draw(r, "after")
		var expected []string
		for _, key := range keys {
			rest, hasPrefix := strings.CutPrefix(key, prefix)
			if end := strings.Index(rest, delimiter); delimiter != "" && end >= 0 {
				key = prefix + rest[:end] + delimiter
			}
			if hasPrefix && key > after && !slices.Contains(expected, key) {
				expected = append(expected, key)
			}
		}
		for listType, afterName := range map[string]string{"1": "marker", "2": "start-after"} {
			require.Equal(r, expected, client.listItems(r, url.Values{
				"list-type": {listType}, "prefix": {prefix}, "delimiter": {delimiter}, afterName: {after}, "encoding-type": {"url"},
				"max-keys": {fmt.Sprint(rapid.IntRange(1, 4).Draw(r, "maxKeys"))},
			}))
		}
	})
	require.Error(t, xml.Unmarshal(client.sendRequest(t, http.MethodGet, "/data").body, new(struct{})), "a key that XML cannot hold must not be altered")
	for _, key := range []string{"a", "a/", "a/empty", "a/link", "a//a", "a/../a0", "absent"} {
		requireError(t, client.sendRequest(t, http.MethodGet, "/data/"+key), http.StatusNotFound, "NoSuchKey")
		require.Equal(t, http.StatusNotFound, client.sendRequest(t, http.MethodHead, "/data/"+key).status, key)
	}
}

func TestS3NeverMixesVersions(t *testing.T) {
	t.Parallel()
	const target = "/study/data/file"
	first, second := simtest.GenerateBytes(1, 1<<20), simtest.GenerateBytes(2, 1<<20)
	federation := startFederation(t, 2, map[string][]byte{"file": first, "empty": nil})
	client := newS3Client(t, federation, readerSite)

	etag := client.sendRequest(t, http.MethodHead, target).header.Get("ETag")
	require.Regexp(t, `^"blake3-[0-9a-f]{64}"$`, etag)
	partial := client.sendRequest(t, http.MethodGet, target, "Range", "bytes=262140-262149")
	require.Equal(t, []any{http.StatusPartialContent, "bytes 262140-262149/1048576", first[262140:262150]}, []any{partial.status, partial.header.Get("Content-Range"), partial.body})
	require.NotContains(t, strings.ToLower(fmt.Sprint(partial.header)), "checksum")
	requireError(t, client.sendRequest(t, http.MethodGet, target, "Range", "bytes=1048576-"), http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
	require.Equal(t, http.StatusNotModified, client.sendRequest(t, http.MethodGet, target, "If-None-Match", etag).status)
	require.Equal(t, http.StatusOK, client.sendRequest(t, http.MethodGet, "/study/data/empty").status)
	var firstPage struct{ NextContinuationToken string }
	require.NoError(t, xml.Unmarshal(client.sendRequest(t, http.MethodGet, "/study?list-type=2&max-keys=1").body, &firstPage))
	secondPage := "/study?list-type=2&continuation-token=" + firstPage.NextContinuationToken
	require.Contains(t, string(client.sendRequest(t, http.MethodGet, secondPage).body), "<Key>data/file</Key>")

	// The origin changes in the last block: the reply is refused, or ends early.
	edited := append(bytes.Clone(first[:len(first)-1]), ^first[len(first)-1])
	federation.WriteFiles(t, "data", map[string][]byte{"file": edited})
	if whole := client.sendRequest(t, http.MethodGet, target); whole.status != http.StatusConflict {
		require.Error(t, whole.readErr)
		require.True(t, bytes.HasPrefix(first, whole.body))
	}
	requireError(t, client.sendRequest(t, http.MethodGet, target, "Range", "bytes=-1"), http.StatusConflict, "ContentChanged")

	federation.RunAsUser(t, ownerSite, "publish", federation.WriteFiles(t, "data", map[string][]byte{"file": second}), "--name", "data")
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	requireError(t, client.sendRequest(t, http.MethodGet, secondPage), http.StatusConflict, "ContentChanged")
	requireError(t, client.sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19", "If-Match", etag), http.StatusPreconditionFailed, "PreconditionFailed")
	requireError(t, client.sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19"), http.StatusPreconditionFailed, "PreconditionFailed")
	require.NotEqual(t, etag, client.sendRequest(t, http.MethodHead, target).header.Get("ETag"))
	require.True(t, bytes.Equal(second, client.sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19", "If-Range", etag).body))
	require.Equal(t, second[10:20], newS3Client(t, federation, readerSite).sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19").body)
}

func TestS3RangesSurviveSharedKeysAndRestart(t *testing.T) {
	t.Parallel()
	const target = "/study/data/file"
	first, second := simtest.GenerateBytes(1, 4<<20), simtest.GenerateBytes(2, 4<<20+1)
	federation := startFederation(t, 2, map[string][]byte{"file": first})
	// Each client starts a download of the first version in a different way.
	var clients []*s3Client
	for _, start := range [][]string{{http.MethodGet, target, "Range", "bytes=0-9"}, {http.MethodGet, target}, {http.MethodHead, target}, {http.MethodGet, "/study"}} {
		client := newS3Client(t, federation, readerSite)
		require.Less(t, client.sendRequest(t, start[0], start[1], start[2:]...).status, http.StatusMultipleChoices)
		clients = append(clients, client)
	}
	require.NoError(t, federation.KillTarget(t.Context(), readerSite+"-gateway"))
	require.NoError(t, federation.StartTarget(t.Context(), readerSite+"-gateway"))
	unused := newS3Client(t, federation, readerSite)
	require.Equal(t, first[10:20], clients[0].sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19").body)

	federation.RunAsUser(t, ownerSite, "publish", federation.WriteFiles(t, "data", map[string][]byte{"file": second}), "--name", "data")
	federation.RunAsUser(t, ownerSite, "project", "update", "study")
	for _, client := range clients {
		// A second program with the same keys reads the new version.
		etag := client.sendRequest(t, http.MethodHead, target).header.Get("ETag")
		require.True(t, bytes.Equal(second, client.sendRequest(t, http.MethodGet, target).body))
		for _, validator := range []string{"If-Match", "If-Range"} {
			require.Equal(t, second[10:20], client.sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19", validator, etag).body)
		}
		for _, condition := range [][]string{nil, {"If-Match", "*"}, {"If-Match", etag + ", *"}} {
			actual := client.sendRequest(t, http.MethodGet, target, append(condition, "Range", "bytes=10-19")...)
			requireError(t, actual, http.StatusPreconditionFailed, "PreconditionFailed")
		}
	}
	require.Equal(t, second[10:20], unused.sendRequest(t, http.MethodGet, target, "Range", "bytes=10-19").body)
}

func TestS3Refusals(t *testing.T) {
	t.Parallel()
	const target = "/study/data/file"
	federation := startFederation(t, 2, map[string][]byte{"file": []byte("content")})
	client, shortLived := newS3Client(t, federation, readerSite), newS3Client(t, federation, readerSite, "--expires", "1ns")
	requireError(t, shortLived.sendRequest(t, http.MethodGet, target), http.StatusBadRequest, "ExpiredToken")
	federation.RequireExit(t, 2, federation.GetUserProfile(readerSite), "s3", "credentials", "--expires", "9999h")
	federation.RequireExit(t, 3, federation.GetAdminProfile(readerSite), "s3", "credentials")

	unsigned, err := http.NewRequest(http.MethodGet, client.Endpoint+target, nil)
	require.NoError(t, err)
	requireError(t, sendRequest(t, client.http, unsigned), http.StatusForbidden, "AccessDenied")
	foreign := newS3Client(t, federation, ownerSite)
	foreign.Endpoint, foreign.http = client.Endpoint, client.http
	requireError(t, foreign.sendRequest(t, http.MethodGet, target), http.StatusForbidden, "SignatureDoesNotMatch")
	client.clockSkew = -time.Hour
	requireError(t, client.sendRequest(t, http.MethodGet, target), http.StatusForbidden, "RequestTimeTooSkewed")
	client.clockSkew = 10 * time.Minute
	requireError(t, client.sendRequest(t, http.MethodDelete, target), http.StatusMethodNotAllowed, "MethodNotAllowed")
	requireError(t, client.sendRequest(t, http.MethodGet, "/study?acl"), http.StatusNotImplemented, "NotImplemented")
	requireError(t, client.sendRequest(t, http.MethodGet, "/data/file"), http.StatusForbidden, "AccessDenied")

	// The keys outlive a restart of the gateway.
	require.NoError(t, federation.KillTarget(t.Context(), readerSite+"-gateway"))
	require.NoError(t, federation.StartTarget(t.Context(), readerSite+"-gateway"))
	newS3Client(t, federation, readerSite)
	require.Equal(t, "content", string(client.sendRequest(t, http.MethodGet, target).body))

	federation.RunAsUser(t, ownerSite, "revoke", "study", sim.GetUser(readerSite))
	for _, revoked := range []string{target, "/study", "/study?prefix=data%2F&list-type=2", "/study?location"} {
		requireError(t, client.sendRequest(t, http.MethodGet, revoked), http.StatusForbidden, "AccessDenied")
		require.Equal(t, http.StatusForbidden, client.sendRequest(t, http.MethodHead, revoked).status)
	}

	owner := newS3Client(t, federation, ownerSite)
	require.Equal(t, http.StatusOK, owner.sendRequest(t, http.MethodGet, target).status)
	federation.RunAsAdmin(t, ownerSite, "user", "disable", strings.Split(sim.GetUser(ownerSite), "@")[0])
	requireError(t, owner.sendRequest(t, http.MethodGet, target), http.StatusForbidden, "AccessDenied")
}
