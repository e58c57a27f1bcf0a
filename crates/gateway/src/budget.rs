//! Limits on the resources that clients can hold.

use std::rc::Rc;
use std::sync::Arc;

use crate::{GatewayMetrics, Metric};

/// A capacity whose use is stored in one of the gateway's gauges.
#[derive(Clone)]
pub struct Budget(Rc<BudgetState>);

struct BudgetState {
    metrics: Arc<GatewayMetrics>,
    select_gauge: fn(&GatewayMetrics) -> &Metric,
    capacity: usize,
}

impl Budget {
    pub fn new(
        metrics: &Arc<GatewayMetrics>,
        select_gauge: fn(&GatewayMetrics) -> &Metric,
        capacity: usize,
    ) -> Self {
        Self(Rc::new(BudgetState { metrics: metrics.clone(), select_gauge, capacity }))
    }

    pub fn get_capacity(&self) -> usize {
        self.0.capacity
    }

    /// Returns a permit for nothing, which can grow.
    pub fn create_permit(&self) -> Permit {
        Permit { budget: self.clone(), amount: 0 }
    }

    pub fn try_reserve(&self, amount: usize) -> Option<Permit> {
        let mut permit = self.create_permit();
        permit.try_grow(amount, self.0.capacity).then_some(permit)
    }

    fn get_gauge(&self) -> &Metric {
        (self.0.select_gauge)(&self.0.metrics)
    }
}

/// A share of a [`Budget`], released on drop.
pub struct Permit {
    budget: Budget,
    amount: usize,
}

impl Permit {
    /// Adds `amount`, unless the use of the whole budget would then exceed `limit`.
    pub fn try_grow(&mut self, amount: usize, limit: usize) -> bool {
        let gauge = self.budget.get_gauge();
        let has_capacity = gauge.get_value() as usize + amount <= limit;
        if has_capacity {
            gauge.add(amount);
            self.amount += amount;
        }
        has_capacity
    }

    pub fn get_metrics(&self) -> &GatewayMetrics {
        &self.budget.0.metrics
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.budget.get_gauge().subtract(self.amount);
    }
}
