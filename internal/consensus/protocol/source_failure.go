package protocol

// replaceSource makes a learner that pulls from siteID choose another source at once. The source's silence would
// show its failure only after two or three pings. siteID can be a source again after its next answer.
func (g *group) replaceSource(siteID uint32) {
	state := &g.pulling
	delete(state.sourceCommits, siteID)
	if state.sourceID == siteID {
		g.stopPulling()
		state.sourceID = g.chooseSource()
		state.attempt++
		g.sendPull()
	}
}
