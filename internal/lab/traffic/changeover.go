package traffic

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
)

// prepareLimit is how long a camera waits for an announced product. It then changes over all the same.
const prepareLimit = 30 * time.Second

// Order tells a camera which product comes next.
type Order struct {
	// Product is its place among the camera's products.
	Product int
	// Announce has the camera prepare the model, and go on with its old product until the line is ready.
	Announce bool
}

// Schedule waits until a camera is to change from one of its products to another, or until ctx ends.
type Schedule func(ctx context.Context, products, current int) Order

// RandomRuns gives runs of half to one and a half times the mean, and announces a share of the changeovers.
// A camera's second product is chosen a quarter as often as its first, its third a ninth as often, and so on.
func RandomRuns(mean time.Duration, announced float64) Schedule {
	return func(ctx context.Context, products, current int) Order {
		clock.Sleep(ctx, mean/2+rand.N(mean))
		ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 2, 1, uint64(products-1))
		order := Order{Product: current, Announce: rand.Float64() < announced}
		for order.Product == current {
			order.Product = int(ranks.Uint64())
		}
		return order
	}
}

// Planner gives all cameras that change over the same orders. The zero value has given none.
type Planner struct {
	// Until, if set, is followed up to the first order.
	Until Schedule

	mu    sync.Mutex
	order *Order
	// waiting ends the waits of the cameras.
	waiting []context.CancelFunc
}

// Make changes every such camera to its product in this place, which all must have.
func (p *Planner) Make(product int, announce bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, wake := range p.waiting {
		wake()
	}
	p.order, p.waiting = &Order{product, announce}, nil
}

// Next is a Schedule.
func (p *Planner) Next(ctx context.Context, products, current int) Order {
	for ctx.Err() == nil {
		switch order, stands := p.standing(ctx); {
		case order != nil && order.Product != current:
			return *order
		case order == nil && p.Until != nil:
			if next := p.Until(stands, products, current); stands.Err() == nil {
				return next
			}
		default:
			<-stands.Done()
		}
	}
	return Order{}
}

// standing returns the latest order, and a context that ends with the next.
func (p *Planner) standing(ctx context.Context) (*Order, context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ctx, wake := context.WithCancel(ctx)
	p.waiting = append(p.waiting, wake)
	return p.order, ctx
}

// changeTo returns once the camera may send the parts of an order.
func (c *camera) changeTo(ctx context.Context, order Order) Changeover {
	change := Changeover{Line: c.line, Camera: c.number, Model: c.products[order.Product], Began: clock.Now()}
	if order.Announce {
		ctx, cancel := context.WithTimeout(ctx, prepareLimit)
		defer cancel()
		err := c.clients[change.Model].Prepare(ctx)
		change.Prepared, change.Error = err == nil, errorText(err)
	}
	return change
}

// followSchedule delivers each changeover when it is due, until ctx ends.
func (c *camera) followSchedule(ctx context.Context, changes chan<- Changeover) {
	for current := 0; ; {
		order := c.Schedule(ctx, len(c.products), current)
		if ctx.Err() != nil {
			return
		}
		select {
		case changes <- c.changeTo(ctx, order):
			current = order.Product
		case <-ctx.Done():
			return
		}
	}
}

// begin tells the observers of a run whose first part is due.
func (c *camera) begin(change Changeover, due time.Duration) {
	change.At = due
	for _, o := range c.observers {
		if o.Changeover != nil {
			o.Changeover(change)
		}
	}
}
