// Package packetnet emulates a wide-area network at the level of IP packets, so that TCP's slow start and congestion
// control apply. Each site is a network namespace with a TUN device. A packet passes its source's uplink queue,
// random loss, the delay of its path and its destination's downlink queue.
//
// It needs Linux, root and iproute2. The namespaces have no names, so the kernel removes them, with their devices, when
// the last process that uses them ends.
package packetnet

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedstore/fedstore/internal/dev/sim/wan"
)

const (
	// Subnet is the first three bytes of every site's address, from the range that RFC 2544 reserves for benchmarks.
	Subnet = "198.18.0"
	// maxPacketSize is the MTU, in bytes.
	maxPacketSize  = 1500
	ipv4HeaderSize = 20
	// minDeliveryInterval bounds the wake-ups for one site.
	minDeliveryInterval = 250 * time.Microsecond
	// lateThreshold is the delay, beyond a packet's scheduled delivery, that indicates a lack of CPU.
	lateThreshold = 5 * time.Millisecond
)

// Options apply to all links. They are the table "packets" of a topology file.
type Options struct {
	// LossPercent is the random loss in each direction.
	LossPercent float64 `toml:"loss_percent"`
	// QueueMS is the capacity of each uplink and downlink queue, as transmission time. The default is 60.
	QueueMS float64 `toml:"queue_ms"`
	// CongestionControl is that of TCP between sites. The default is "cubic".
	CongestionControl string `toml:"congestion_control"`
}

// Counters count the packets of the whole network.
type Counters struct {
	Delivered uint64 `json:"delivered"`
	// Late packets were delivered over 5 ms behind schedule.
	Late        uint64 `json:"late"`
	RandomDrops uint64 `json:"random_drops"`
	QueueDrops  uint64 `json:"queue_drops"`
}

func (c Counters) String() string {
	return fmt.Sprintf("%d packets delivered, %.1f%% of them late for lack of CPU; %d lost at random and %d in full queues",
		c.Delivered, 100*float64(c.Late)/float64(max(c.Delivered, 1)), c.RandomDrops, c.QueueDrops)
}

// Network forwards packets between the sites of its conditions. It is safe for concurrent use.
type Network struct {
	options                                  Options
	routes                                   atomic.Pointer[routingTable]
	delivered, late, randomDrops, queueDrops atomic.Uint64
	closed                                   chan struct{}
	running                                  sync.WaitGroup

	mutex sync.Mutex
	sites map[string]*site
}

type routingTable struct {
	wan.Conditions
	sitesByAddress map[netip.Addr]*site
}

type site struct {
	name      string
	namespace *Namespace
	// Each read or write of device is one packet.
	device                   io.ReadWriteCloser
	bytesPerSecond           atomic.Int64
	sentBytes, receivedBytes atomic.Uint64
	// headChanged wakes deliverPackets.
	headChanged chan struct{}

	mutex sync.Mutex
	// inbound holds the packets for this site that have not reached its downlink.
	inbound packetHeap
}

// New returns a network without sites.
func New(options Options) *Network {
	options.QueueMS, options.CongestionControl = cmp.Or(options.QueueMS, 60), cmp.Or(options.CongestionControl, "cubic")
	return &Network{options: options, sites: map[string]*site{}, closed: make(chan struct{})}
}

// SetConditions creates the sites that are new, whose hosts must be in Subnet, and applies rates, delays and cuts.
func (n *Network) SetConditions(conditions wan.Conditions) error {
	if len(conditions.BlockedAddresses)+len(conditions.UnrelayedSites) > 0 {
		return errors.New("packet-level links cannot block single addresses or tunnels")
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	routes := &routingTable{Conditions: conditions, sitesByAddress: map[netip.Addr]*site{}}
	for _, settings := range conditions.Sites {
		address, err := netip.ParseAddr(settings.Host)
		if err == nil && n.sites[settings.Name] == nil {
			err = n.addSite(settings.Name, address)
		}
		if err != nil {
			return fmt.Errorf("create the network namespace of site %s, which needs root and iproute2: %w", settings.Name, err)
		}
		routes.sitesByAddress[address] = n.sites[settings.Name]
		n.sites[settings.Name].bytesPerSecond.Store(settings.BytesPerSecond)
	}
	n.routes.Store(routes)
	return nil
}

// addSite requires n.mutex.
func (n *Network) addSite(name string, address netip.Addr) error {
	namespace, device, err := createNamespace(address, n.options.CongestionControl)
	if err != nil {
		return err
	}
	added := &site{name: name, namespace: namespace, device: device, headChanged: make(chan struct{}, 1)}
	n.sites[name] = added
	n.running.Go(func() { n.readPackets(added) })
	n.running.Go(func() { n.deliverPackets(added) })
	return nil
}

// GetNamespace returns the namespace of a site that SetConditions has created.
func (n *Network) GetNamespace(siteName string) *Namespace {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.sites[siteName].namespace
}

// GetTraffic returns the bytes of each site's packets, headers included.
func (n *Network) GetTraffic() map[string]wan.Traffic {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	traffic := map[string]wan.Traffic{}
	for name, current := range n.sites {
		traffic[name] = wan.Traffic{SentBytes: current.sentBytes.Load(), ReceivedBytes: current.receivedBytes.Load()}
	}
	return traffic
}

// GetCounters returns the counts since New.
func (n *Network) GetCounters() Counters {
	return Counters{Delivered: n.delivered.Load(), Late: n.late.Load(), RandomDrops: n.randomDrops.Load(), QueueDrops: n.queueDrops.Load()}
}

// Close stops forwarding, and releases the devices and namespaces.
func (n *Network) Close() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	close(n.closed)
	for _, current := range n.sites {
		err = errors.Join(err, current.device.Close(), current.namespace.file.Close())
	}
	n.running.Wait()
	return err
}

func (n *Network) newQueue() dropTailQueue {
	return dropTailQueue{maxDelay: time.Duration(n.options.QueueMS * float64(time.Millisecond))}
}

// readPackets applies the uplink queue, the random loss and the delay to the packets of source, until its device is closed.
func (n *Network) readPackets(source *site) {
	uplink := n.newQueue()
	for {
		next := packetPool.Get().(*packet)
		size, err := source.device.Read(next.buffer[:])
		if err != nil {
			return
		}
		next.size, next.eventTime = size, time.Now()
		routes := n.routes.Load()
		var destination *site
		if routes != nil && size >= ipv4HeaderSize && next.buffer[0]>>4 == 4 {
			destination = routes.sitesByAddress[netip.AddrFrom4([4]byte(next.buffer[16:20]))]
		}
		switch {
		case destination == nil || routes.Cuts[wan.Path{From: source.name, To: destination.name}]:
			packetPool.Put(next)
		case !uplink.admitPacket(next, source.bytesPerSecond.Load()):
			releasePacket(next, &n.queueDrops)
		case 100*rand.Float64() < n.options.LossPercent:
			source.sentBytes.Add(uint64(size))
			releasePacket(next, &n.randomDrops)
		default:
			source.sentBytes.Add(uint64(size))
			next.eventTime = next.eventTime.Add(routes.Delays[wan.Path{From: source.name, To: destination.name}])
			destination.pushInbound(next)
		}
	}
}

func (s *site) pushInbound(next *packet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heap.Push(&s.inbound, next)
	if s.inbound[0] == next {
		select {
		case s.headChanged <- struct{}{}:
		default:
		}
	}
}

// popArrivals appends the packets that have reached the downlink by now, and returns when the next one does.
func (s *site) popArrivals(now time.Time, arrivals []*packet) (_ []*packet, nextTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.inbound) > 0 {
		if s.inbound[0].eventTime.After(now) {
			return arrivals, s.inbound[0].eventTime
		}
		arrivals = append(arrivals, heap.Pop(&s.inbound).(*packet))
	}
	return arrivals, now.Add(time.Hour)
}

// deliverPackets applies the downlink queue to the packets for destination, until the network is closed.
func (n *Network) deliverPackets(destination *site) {
	downlink, timer := n.newQueue(), time.NewTimer(0)
	var arrivals, queued []*packet
	for {
		now := time.Now()
		var nextTime time.Time
		arrivals, nextTime = destination.popArrivals(now, arrivals[:0])
		for _, next := range arrivals {
			if downlink.admitPacket(next, destination.bytesPerSecond.Load()) {
				queued = append(queued, next)
			} else {
				releasePacket(next, &n.queueDrops)
			}
		}
		for ; len(queued) > 0 && !queued[0].eventTime.After(now); queued = queued[1:] {
			if time.Since(queued[0].eventTime) > lateThreshold {
				n.late.Add(1)
			}
			destination.receivedBytes.Add(uint64(queued[0].size))
			_, _ = destination.device.Write(queued[0].buffer[:queued[0].size]) // A failure loses the packet.
			releasePacket(queued[0], &n.delivered)
		}
		if len(queued) > 0 && queued[0].eventTime.Before(nextTime) {
			nextTime = queued[0].eventTime
		}
		timer.Reset(max(nextTime.Sub(now), minDeliveryInterval) - time.Since(now))
		select {
		case <-timer.C:
		case <-destination.headChanged:
		case <-n.closed:
			return
		}
	}
}
