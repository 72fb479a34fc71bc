package console

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/gateway/web"
)

const (
	// With the prefix of the cookies' names, browsers insist on HTTPS and on this very host.
	sessionCookieName = "__Host-fedstore-session"
	signInCookieName  = "__Host-fedstore-sign-in"
	// callbackPath is registered at the identity provider.
	callbackPath = PathPrefix + "/sign-in/callback"

	linkLifetime    = 5 * time.Minute
	signInLifetime  = 15 * time.Minute
	sessionLifetime = 12 * time.Hour
	// maxReturnPathSize lets a cookie of 4096 bytes hold the path in base64.
	maxReturnPathSize = 2048
)

// Authorization has the parameters of one authorization code flow of OpenID Connect.
type Authorization struct{ RedirectURL, State, Nonce, CodeVerifier string }

// IdentityProvider authenticates the users of the site.
type IdentityProvider interface {
	GetAuthorizationURL(ctx context.Context, authorization Authorization) (string, error)
	// RedeemCode binds or checks the user's account, and returns the user with current credentials.
	RedeemCode(ctx context.Context, authorization Authorization, code string) (principal.Principal, error)
}

// IssueSignInPath returns a path that signs one browser in as principal, whom the caller has
// authenticated.
func (c *Console) IssueSignInPath(principal principal.Principal) (path string, expiry time.Time) {
	c.endLostSessions()
	return PathPrefix + "/sign-in?token=" + c.links.addToken(principal, linkLifetime), time.Now().Add(linkLifetime)
}

func (c *Console) redeemLink(response http.ResponseWriter, request *http.Request) {
	c.endLostSessions()
	token := request.URL.Query().Get("token")
	if _, isValid := c.links.findToken(token); isValid && request.Method == http.MethodHead {
		return // Link checkers send HEAD, which must leave the link valid.
	}
	principal, isValid := c.links.takeToken(token)
	if !isValid {
		c.renderSignIn(response, request, http.StatusUnauthorized, "This link has been used or has expired.")
		return
	}
	c.startSession(response, request, principal, "")
}

// newAuthorization derives the flow from a secret that only its browser has, so that the gateway stores nothing for a
// stranger, and no other browser can finish the flow.
func (c *Console) newAuthorization(secret string) Authorization {
	derive := func(purpose string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(purpose+" "+secret))) }
	return Authorization{RedirectURL: c.options.URL + callbackPath, State: derive("state"), Nonce: derive("nonce"), CodeVerifier: derive("verifier")}
}

func (c *Console) startProviderSignIn(response http.ResponseWriter, request *http.Request) {
	if c.options.Provider == nil {
		c.renderSignIn(response, request, http.StatusNotFound, "This site has no identity provider.")
		return
	}
	secret := rand.Text()
	address, err := c.options.Provider.GetAuthorizationURL(request.Context(), c.newAuthorization(secret))
	if err != nil {
		c.renderSignIn(response, request, web.GetStatusCode(err), err.Error())
		return
	}
	returnPath := base64.RawURLEncoding.EncodeToString([]byte(cleanReturnPath(request.URL.Query().Get("return"))))
	setCookie(response, signInCookieName, secret+"."+returnPath, signInLifetime)
	http.Redirect(response, request, address, http.StatusSeeOther)
}

func (c *Console) finishProviderSignIn(response http.ResponseWriter, request *http.Request) {
	secret, encodedPath, _ := strings.Cut(getCookie(request, signInCookieName), ".")
	authorization, query := c.newAuthorization(secret), request.URL.Query()
	if c.options.Provider == nil || secret == "" || query.Get("state") != authorization.State {
		c.renderSignIn(response, request, http.StatusUnauthorized, "This sign-in has expired, or did not start in this browser.")
		return
	}
	setCookie(response, signInCookieName, "", -time.Second)
	if query.Has("error") {
		c.renderSignIn(response, request, http.StatusUnauthorized, fmt.Sprintf("The identity provider answered %.80q.", query.Get("error")))
		return
	}
	user, err := c.options.Provider.RedeemCode(request.Context(), authorization, query.Get("code"))
	if err != nil {
		c.renderSignIn(response, request, web.GetStatusCode(err), err.Error())
		return
	}
	returnPath, _ := base64.RawURLEncoding.DecodeString(encodedPath)
	c.startSession(response, request, user, string(returnPath))
}

// cleanReturnPath returns the home page unless path is another page of the console.
func cleanReturnPath(path string) string {
	parsed, err := url.ParseRequestURI(path)
	if err != nil || len(path) > maxReturnPathSize || !strings.HasPrefix(path, PathPrefix+"/") ||
		strings.HasPrefix(parsed.Path, PathPrefix+"/sign-") || strings.Contains(parsed.Path, "..") {
		return PathPrefix + "/"
	}
	return path
}

func (c *Console) startSession(response http.ResponseWriter, request *http.Request, viewer principal.Principal, returnPath string) {
	c.sessions.takeToken(getSessionToken(request)) // The browser could no longer sign out of it.
	setCookie(response, sessionCookieName, c.sessions.addToken(viewer, sessionLifetime), sessionLifetime)
	http.Redirect(response, request, cleanReturnPath(returnPath), http.StatusSeeOther)
}

// endLostSessions deletes, once for each restore of a state before federation version 4, the links and sessions whose
// logins may have followed that state. Their principals do not tell. It precedes the issue and the redemption of each link.
func (c *Console) endLostSessions() {
	c.restoreMutex.Lock()
	defer c.restoreMutex.Unlock()
	firstIndex := c.options.Trust.GetRegistry().GetHistory().GetFirstIndex()
	if firstIndex == c.restoreIndex || !c.options.Trust.HasLostLogins() {
		return
	}
	c.restoreIndex = firstIndex
	mayLackLoginIndex := func(user principal.Principal) bool {
		return user.Role == principal.RoleUser && user.History == principal.HistoryID{}
	}
	c.links.deleteTokens(mayLackLoginIndex)
	c.sessions.deleteTokens(mayLackLoginIndex)
}

// verifySessionNotLost follows the refresh of the registry for request.
func (c *Console) verifySessionNotLost(request *http.Request) error {
	c.endLostSessions()
	if _, isValid := c.sessions.findToken(getSessionToken(request)); !isValid {
		return errcode.New(errcode.Denied, "the session has ended; sign in again")
	}
	return nil
}

func (c *Console) signOut(response http.ResponseWriter, request *http.Request) {
	c.sessions.takeToken(getSessionToken(request))
	setCookie(response, sessionCookieName, "", -time.Second)
	http.Redirect(response, request, PathPrefix+"/", http.StatusSeeOther)
}

func (c *Console) renderSignIn(response http.ResponseWriter, request *http.Request, status int, problem string) {
	view := struct{ Problem, ProviderURL string }{Problem: problem}
	if c.options.Provider != nil {
		// The flow ends at options.URL, so its cookie must be set there, under whatever name this page was requested.
		view.ProviderURL = c.options.URL + PathPrefix + "/sign-in/start"
		if request.Method == http.MethodGet {
			view.ProviderURL += "?return=" + url.QueryEscape(cleanReturnPath(request.URL.RequestURI()))
		}
	}
	c.renderPage(response, status, "sign-in", page{Title: "Sign in", Content: view})
}

// setCookie deletes the cookie if lifetime is negative.
func setCookie(response http.ResponseWriter, name, value string, lifetime time.Duration) {
	http.SetCookie(response, &http.Cookie{
		Name: name, Value: value, Path: "/", MaxAge: int(lifetime.Seconds()), Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
}

func getCookie(request *http.Request, name string) string {
	if cookie, err := request.Cookie(name); err == nil {
		return cookie.Value
	}
	return ""
}

func getSessionToken(request *http.Request) string { return getCookie(request, sessionCookieName) }
