package s3

import (
	"hash/maphash"
	"sync"
	"time"
)

const (
	// pinLifetime is how long after its last use a pin still refuses other versions.
	pinLifetime = time.Hour
	// maxPinCount bounds the pins to about 25 MiB.
	maxPinCount = 1 << 18
	// minListedPinSize is the size in bytes from which a listing pins an object. No common client
	// splits a smaller download.
	minListedPinSize = 4 << 20
)

var pinSeed = maphash.MakeSeed()

// versionPins keeps a download in many ranges from mixing versions, for clients that send no If-Match.
// It remembers which version of an object each access key was last told of, and refuses ranges of any
// other. The zero value is empty.
type versionPins struct {
	mutex sync.Mutex
	// pins is by the hash of the access key and the object's name.
	pins map[uint64]*versionPin
}

type versionPin struct {
	version     uint64
	lastUse     time.Time
	activeCount int
}

// announceVersion notes a reply with which a client can start a download. It does not move the pin
// from under a download in progress.
func (p *versionPins) announceVersion(key, hash string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if pin := p.getPin(key, hash); pin.activeCount == 0 {
		pin.version, pin.lastUse = maphash.String(pinSeed, hash), time.Now()
	}
}

// beginRead reports whether a range of version hash may be sent. If so, the caller calls end afterwards.
func (p *versionPins) beginRead(key, hash string) (end func(), isPinned bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pin := p.getPin(key, hash)
	if pin.version != maphash.String(pinSeed, hash) {
		return nil, false
	}
	pin.activeCount++
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		pin.activeCount--
		pin.lastUse = time.Now()
	}, true
}

// getPin returns the pin of key, or a new one of version hash. It requires p.mutex.
func (p *versionPins) getPin(key, hash string) *versionPin {
	id := maphash.String(pinSeed, key)
	if pin := p.pins[id]; pin != nil && !pin.isIdleFor(pinLifetime) {
		return pin
	}
	if p.pins == nil {
		p.pins = map[uint64]*versionPin{}
	}
	// When the table is full, the least recently used pins go first, until half remain.
	if len(p.pins) >= maxPinCount {
		for age := pinLifetime; len(p.pins) > maxPinCount/2 && age > 0; age /= 4 {
			for id, pin := range p.pins {
				if len(p.pins) > maxPinCount/2 && pin.isIdleFor(age) {
					delete(p.pins, id)
				}
			}
		}
	}
	p.pins[id] = &versionPin{version: maphash.String(pinSeed, hash), lastUse: time.Now()}
	return p.pins[id]
}

func (p *versionPin) isIdleFor(duration time.Duration) bool {
	return p.activeCount == 0 && time.Since(p.lastUse) >= duration
}
