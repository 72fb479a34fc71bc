package system

import (
	"fmt"
	"time"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/test/virtual"
)

func init() {
	registerAction("activate", 3, func(w *world) *operation {
		w.activateVersion4()
		return nil
	})
}

func (s state) hasVersion4() bool { return s[newFact(kindVersion, "")] != "3" }

// activateVersion4 must change no other fact.
func (w *world) activateVersion4() {
	if w.state.hasVersion4() {
		return
	}
	virtual.AllowActivation(w.t, w.Federation)
	w.recordEvent("  the activation is allowed")
	time.Sleep(lateEffectDelay)
	w.waitUntilHealthy()
	w.state[newFact(kindVersion, "")] = fmt.Sprint(version.Supported)
	w.adoptState([]state{w.state})
	w.checkInvariants(nil)
}
