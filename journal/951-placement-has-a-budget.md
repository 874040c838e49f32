# Placement has a budget, and weights are only for a few weak nodes

2027-01-10. Status: in use. Code: `control/placement/{budget,burst,weights}.rs`.

[950](950-why-placement-never-rested.md) has the problem and the method.

## The design

- **A budget.** A region earns one move for balance in 75 s, and the next leader goes on from what the last had spent.
- **Weights are dropped while speeds shift,** which is once over a quarter of the nodes, and over two, have been late in ten minutes.
- **A burst moves nothing** for a minute.
