package s3

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// newPresignedRequest returns a request that is valid for a minute from signingTime.
func newPresignedRequest(issuer *Issuer, signingTime time.Time) (*http.Request, url.Values) {
	accessKeyID, secretKey := issuer.IssueKeys(principal.Principal{Name: "alice", Generation: 7}, signingTime.Add(time.Hour))
	request := httptest.NewRequest(http.MethodGet, "https://gateway.example/study/file", nil)
	query := url.Values{
		"X-Amz-Algorithm": {signatureAlgorithm}, "X-Amz-Credential": {accessKeyID + signingTime.Format("/20060102/") + "region/s3/aws4_request"},
		"X-Amz-Date": {signingTime.Format(timestampLayout)}, "X-Amz-Expires": {"60"}, "X-Amz-SignedHeaders": {"host"}, "X-Amz-Signature": {""},
	}
	signed, _ := parseSignature(request, query)
	query.Set("X-Amz-Signature", signed.computeValue(request, query, secretKey))
	return request, query
}

func TestSignatureCoversTheRequestAndExpires(t *testing.T) {
	issuer, now := &Issuer{[]byte("key")}, time.Now().UTC()
	request, query := newPresignedRequest(issuer, now)
	key, err := issuer.authenticateRequest(request, query, now)
	require.NoError(t, err)
	require.Equal(t, "alice", key.userName)
	_, err = issuer.authenticateRequest(request, query, now.Add(2*time.Minute))
	require.ErrorContains(t, err, "has expired")

	otherKeyID, _ := issuer.IssueKeys(principal.Principal{Name: "bob", Generation: 7}, now.Add(time.Hour))
	for _, change := range []func(){
		func() { request.URL.Path += "2" }, func() { request.Host = "other.example" }, func() { request.Method = http.MethodHead },
		func() { query.Set("X-Amz-Expires", "61") }, func() { query.Set("prefix", "") }, func() { query.Set("X-Amz-Signature", "") },
		func() { query.Set("X-Amz-Credential", otherKeyID+now.Format("/20060102/")+"region/s3/aws4_request") },
	} {
		request, query = newPresignedRequest(issuer, now)
		change()
		_, err := issuer.authenticateRequest(request, query, now)
		require.ErrorContains(t, err, "SignatureDoesNotMatch")
	}
}

func TestVersion1AccessKeyHasTheOldestGeneration(t *testing.T) {
	key, isValid := decodeAccessKeyID("FS1AAAAAADLM5Y4T3Q2FDLGE33C")
	require.True(t, isValid)
	require.Equal(t, accessKey{id: key.id, userName: "bob", expiry: time.Unix(1801941449, 0)}, key)
}

func FuzzAuthorizationHeader(f *testing.F) {
	accessKeyID, _ := (&Issuer{}).IssueKeys(principal.Principal{Name: "alice", Generation: 7}, time.Now())
	f.Add(signatureAlgorithm + " Credential=" + accessKeyID + "/20300101/region/s3/aws4_request, SignedHeaders=host, Signature=00")
	f.Add(signatureAlgorithm + " Credential=FS1/a/b/s3/aws4_request,SignedHeaders=host")
	f.Fuzz(func(t *testing.T, header string) {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set("Authorization", header)
		_, err := (&Issuer{[]byte("key")}).authenticateRequest(request, nil, time.Now())
		require.Error(t, err)
	})
}

func FuzzContinuationToken(f *testing.F) {
	f.Add("a/b.c", uint64(1), uint64(2))
	f.Fuzz(func(t *testing.T, lastItem string, projectID, itemVersion uint64) {
		_, _, _ = parseToken(lastItem)
		expected := client.ProjectVersion{ProjectID: projectID, ItemVersion: itemVersion}
		actualItem, actual, err := parseToken(formatToken(lastItem, expected))
		require.NoError(t, err)
		require.Equal(t, lastItem, actualItem)
		require.Equal(t, expected, actual)
	})
}
