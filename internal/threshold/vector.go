package threshold

// laneCount is the number of field elements in a vector.
const laneCount = 8

// vector is laneCount field elements, as five limbs of 51 bits each.
type vector [5][laneCount]uint64

// vectorEntry is laneCount tableEntry values. The assembly relies on the order of its fields.
type vectorEntry struct{ sum, difference, product vector }
