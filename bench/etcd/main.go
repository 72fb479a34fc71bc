// Command etcd runs the load of `fedstore bench index` against an etcd cluster on loopback, with the
// same generator, paths and popularity, and prints the same JSON fields. Each member is its own
// process, with fsync on. etcd runs without TLS and authentication, which is its fastest setting.
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/fedstore/fedstore/internal/dev/bench/traffic"
)

const (
	requestTimeout = 10 * time.Second
	// valueSize is that of a packed index entry.
	valueSize = 46
)

var (
	caseName    = flag.String("case", "load", "load or peak")
	memberCount = flag.Int("member-count", 5, "etcd members")
	agentCount  = flag.Int("agent-count", 2000, "key prefixes")
	fileCount   = flag.Int("file-count", 900_000, "keys in all")
	lookupRate  = flag.Int("lookup-rate", 20_000, "serializable gets per second")
	changeRate  = flag.Int("change-rate", 5_000, "puts per second, in transactions of the size of an agent's batch")
	duration    = flag.Duration("duration", 10*time.Second, "length of the run")
	warmUp      = flag.Duration("warm-up", 0, "length of the load before the measurement")
	memberIndex = flag.Int("member", -1, "run one member (internal)")
	directory   = flag.String("member-dir", "", "data directory of the members (internal)")
	host        = flag.String("member-host", "", "loopback address of the members (internal)")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	run := runBenchmark
	if *memberIndex >= 0 {
		run = runMember
	}
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

// workload has one client for each member, as fedstore has one for each site.
type workload struct {
	ctx           context.Context
	clients       []*clientv3.Client
	filesPerAgent int
}

func getKey(agent, fileIndex int) string {
	return fmt.Sprintf("%04d/%s", agent, traffic.GetFilePath(fileIndex))
}

func (w *workload) getClient(agent int) *clientv3.Client { return w.clients[agent%len(w.clients)] }

func (w *workload) getFile(agent, fileIndex int) error {
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	key := getKey(agent, fileIndex)
	response, err := w.getClient(agent).Get(ctx, key, clientv3.WithSerializable())
	if err != nil {
		return err
	}
	if hash := sha256.Sum256([]byte(key)); len(response.Kvs) != 1 || !bytes.HasPrefix(response.Kvs[0].Value, hash[:]) {
		return fmt.Errorf("get of %q returned %v", key, response.Kvs)
	}
	return nil
}

func (w *workload) putFiles(agent, firstIndex, putCount int) error {
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	var puts []clientv3.Op
	for offset := range min(putCount, w.filesPerAgent) {
		key := getKey(agent, (firstIndex+offset)%w.filesPerAgent)
		hash := sha256.Sum256([]byte(key))
		puts = append(puts, clientv3.OpPut(key, string(fmt.Appendf(hash[:], "%016x", rand.Uint64())[:valueSize])))
	}
	_, err := w.getClient(agent).Txn(ctx).Then(puts...).Commit()
	return err
}

// newFileSource picks a member uniformly, and one of its agents and a file with Zipf popularity.
func (w *workload) newFileSource() func() (agent, fileIndex int) {
	drawAgent, drawFile := traffic.NewSkewedSource(*agentCount/len(w.clients)), traffic.NewSkewedSource(w.filesPerAgent)
	return func() (int, int) { return drawAgent()*len(w.clients) + rand.IntN(len(w.clients)), drawFile() }
}

func (w *workload) loadFiles() error {
	var puts errgroup.Group
	puts.SetLimit(traffic.PeakChangeCallerCount)
	for agent := range *agentCount {
		for first := 0; first < w.filesPerAgent; first += traffic.PeakBatchSize {
			puts.Go(func() error { return w.putFiles(agent, first, min(traffic.PeakBatchSize, w.filesPerAgent-first)) })
		}
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	// A linearizable read makes each member apply everything.
	for _, client := range w.clients {
		if _, err := client.Get(w.ctx, getKey(0, 0)); err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) runLoad(duration time.Duration) (lookups, changes traffic.Summary) {
	ctx, cancel := context.WithTimeout(w.ctx, duration)
	defer cancel()
	var generators sync.WaitGroup
	generate := func(summary *traffic.Summary, rate, operationCount int, send func(agent, fileIndex int) error) {
		generators.Go(func() {
			recorder, drawFile := traffic.NewRecorder(), w.newFileSource()
			traffic.RunOpenLoop(ctx, float64(rate)/float64(operationCount), operationCount, recorder, func() func() error {
				agent, fileIndex := drawFile()
				return func() error { return send(agent, fileIndex) }
			})
			*summary = recorder.Summarize(duration)
		})
	}
	generate(&lookups, *lookupRate, 1, w.getFile)
	generate(&changes, *changeRate, traffic.BatchSize, func(agent, fileIndex int) error { return w.putFiles(agent, fileIndex, traffic.BatchSize) })
	generators.Wait()
	return lookups, changes
}

func (w *workload) runPeak(duration time.Duration) (lookups, changes traffic.Summary) {
	lookups = traffic.RunClosedLoop(w.ctx, duration, traffic.PeakLookupCallerCount, 1, func(int) func() error {
		drawFile := w.newFileSource()
		return func() error { return w.getFile(drawFile()) }
	})
	changes = traffic.RunClosedLoop(w.ctx, duration, traffic.PeakChangeCallerCount, min(traffic.PeakBatchSize, w.filesPerAgent), func(callerIndex int) func() error {
		return func() error {
			return w.putFiles(callerIndex%*agentCount, rand.IntN(w.filesPerAgent), traffic.PeakBatchSize)
		}
	})
	return lookups, changes
}

func runBenchmark(ctx context.Context) error {
	if *caseName != "load" && *caseName != "peak" || *memberCount < 1 || *agentCount < *memberCount || *fileCount < *agentCount {
		return fmt.Errorf("expected -case load or peak, and 1 <= -member-count <= -agent-count <= -file-count")
	}
	members, err := startCluster(ctx)
	defer members.stopMembers()
	if err != nil {
		return err
	}
	w := &workload{ctx: ctx, clients: members.clients, filesPerAgent: *fileCount / *agentCount}
	if err := w.loadFiles(); err != nil {
		return err
	}
	run := w.runLoad
	if *caseName == "peak" {
		run = w.runPeak
	}
	var warmUpResult traffic.Result
	if *warmUp > 0 {
		warmUpResult = traffic.NewResult(w.runLoad(*warmUp))
	}
	start, startCPU := time.Now(), members.getCPUSeconds()
	result := traffic.NewResult(run(*duration))
	result.AddResult(warmUpResult)
	result.SetFigure("core_nodes_cpu_cores", (members.getCPUSeconds()-startCPU)/time.Since(start).Seconds())
	return json.NewEncoder(os.Stdout).Encode(result)
}
