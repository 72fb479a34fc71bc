package s3

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	timestampLayout    = "20060102T150405Z"
	// maxClockSkew and maxPresignedLifetime are those of Amazon S3.
	maxClockSkew         = 15 * time.Minute
	maxPresignedLifetime = 7 * 24 * time.Hour
)

// signature is the AWS Signature Version 4 of a request, from its header or its query.
type signature struct {
	accessKeyID string
	// scope is DATE/REGION/s3/aws4_request. Any region is accepted.
	scope                                        string
	signedHeaders, timestamp, payloadHash, value string
	// lifetime is how long after timestamp the request is valid.
	lifetime time.Duration
}

// authenticateRequest returns the access key that signed request.
func (i *Issuer) authenticateRequest(request *http.Request, query url.Values, now time.Time) (accessKey, error) {
	signed, err := parseSignature(request, query)
	if err != nil {
		return accessKey{}, err
	}
	key, isValid := decodeAccessKeyID(signed.accessKeyID)
	if !isValid {
		return accessKey{}, newError(http.StatusForbidden, "InvalidAccessKeyId", "the access key was not issued by `fedstore s3 credentials`")
	}
	if !hmac.Equal([]byte(signed.value), []byte(signed.computeValue(request, query, i.deriveSecretKey(signed.accessKeyID)))) {
		return accessKey{}, newError(http.StatusForbidden, "SignatureDoesNotMatch", "the signature is wrong, or another gateway issued the credentials")
	}
	signingTime, err := time.Parse(timestampLayout, signed.timestamp)
	switch {
	case err != nil || !strings.HasPrefix(signed.scope, signingTime.Format("20060102/")):
		return accessKey{}, newMalformedError("the date %q is not that of the credential scope %q", signed.timestamp, signed.scope)
	case query.Has("X-Amz-Signature") && now.After(signingTime.Add(signed.lifetime)):
		return accessKey{}, newError(http.StatusForbidden, "AccessDenied", "the presigned URL has expired")
	case now.After(signingTime.Add(signed.lifetime)) || now.Before(signingTime.Add(-maxClockSkew)):
		return accessKey{}, newError(http.StatusForbidden, "RequestTimeTooSkewed", "the request is dated %s, but the time is %s", signed.timestamp, now.UTC().Format(timestampLayout))
	case now.After(key.expiry):
		return accessKey{}, newError(http.StatusBadRequest, "ExpiredToken", "the credentials expired at %s; run `fedstore s3 credentials` again", key.expiry.UTC().Format(time.RFC3339))
	}
	return key, nil
}

func newMalformedError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "AuthorizationHeaderMalformed", format, arguments...)
}

func parseSignature(request *http.Request, query url.Values) (signed signature, err error) {
	var algorithm, credential string
	if query.Has("X-Amz-Signature") {
		seconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
		if err != nil || time.Duration(seconds)*time.Second > maxPresignedLifetime {
			return signed, newMalformedError("X-Amz-Expires is %q, expected at most %.0f seconds", query.Get("X-Amz-Expires"), maxPresignedLifetime.Seconds())
		}
		algorithm, credential = query.Get("X-Amz-Algorithm"), query.Get("X-Amz-Credential")
		signed = signature{
			signedHeaders: query.Get("X-Amz-SignedHeaders"), timestamp: query.Get("X-Amz-Date"), value: query.Get("X-Amz-Signature"),
			payloadHash: cmp.Or(query.Get("X-Amz-Content-Sha256"), "UNSIGNED-PAYLOAD"), lifetime: time.Duration(seconds) * time.Second,
		}
	} else {
		var fieldList string
		algorithm, fieldList, _ = strings.Cut(request.Header.Get("Authorization"), " ")
		fields := map[string]string{}
		for field := range strings.SplitSeq(fieldList, ",") {
			name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
			fields[name] = value
		}
		credential = fields["Credential"]
		// No served operation has a body, so the hash of the payload is only an input of the signature.
		signed = signature{
			signedHeaders: fields["SignedHeaders"], timestamp: request.Header.Get("X-Amz-Date"), value: fields["Signature"],
			payloadHash: cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), computeHexHash("")), lifetime: maxClockSkew,
		}
	}
	signed.accessKeyID, signed.scope, _ = strings.Cut(credential, "/")
	switch {
	case algorithm != signatureAlgorithm:
		return signed, newError(http.StatusForbidden, "AccessDenied", "requests must be signed with %s; for credentials run `fedstore s3 credentials`, and for the console `fedstore console`", signatureAlgorithm)
	case strings.Count(signed.scope, "/") != 3 || !strings.HasSuffix(signed.scope, "/s3/aws4_request"):
		return signed, newMalformedError("the credential scope is %q, expected DATE/REGION/s3/aws4_request", signed.scope)
	case !slices.Contains(strings.Split(signed.signedHeaders, ";"), "host"):
		return signed, newMalformedError("the signed headers %q lack host", signed.signedHeaders)
	}
	return signed, nil
}

// computeValue returns the signature that secretKey gives request.
func (s signature) computeValue(request *http.Request, query url.Values, secretKey string) string {
	var parameters [][]string
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				parameters = append(parameters, []string{encodeURI(name, ""), encodeURI(value, "")})
			}
		}
	}
	slices.SortFunc(parameters, slices.Compare)
	pairs := make([]string, len(parameters))
	for i, parameter := range parameters {
		pairs[i] = strings.Join(parameter, "=")
	}
	lines := []string{request.Method, encodeURI(request.URL.Path, "/"), strings.Join(pairs, "&")}
	for name := range strings.SplitSeq(s.signedHeaders, ";") {
		value := request.Host
		if name != "host" {
			value = strings.Join(strings.Fields(strings.Join(request.Header.Values(name), ",")), " ")
		}
		lines = append(lines, name+":"+value)
	}
	canonicalRequest := strings.Join(append(lines, "", s.signedHeaders, s.payloadHash), "\n")

	key := []byte("AWS4" + secretKey)
	for component := range strings.SplitSeq(s.scope, "/") {
		key = computeHMAC(key, component)
	}
	return hex.EncodeToString(computeHMAC(key, strings.Join([]string{signatureAlgorithm, s.timestamp, s.scope, computeHexHash(canonicalRequest)}, "\n")))
}

func computeHexHash(text string) string {
	hash := sha256.Sum256([]byte(text))
	return hex.EncodeToString(hash[:])
}

// encodeURI percent-encodes every byte but the unreserved characters of RFC 3986 and those in kept.
func encodeURI(text, kept string) string {
	encoded := make([]byte, 0, len(text))
	for _, c := range []byte(text) {
		if 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.IndexByte("-._~", c) >= 0 || strings.IndexByte(kept, c) >= 0 {
			encoded = append(encoded, c)
		} else {
			encoded = fmt.Appendf(encoded, "%%%02X", c)
		}
	}
	return string(encoded)
}
