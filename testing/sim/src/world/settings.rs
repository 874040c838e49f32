//! The operator who gives each region its settings, with the request that `sennit admin set` sends.

use std::time::Duration;

use sennit_protocol::Input;
use sennit_wire::{
    AdminCommand, BucketMismatch, Damage, Origin, Principal, RegionSettings, Request, Response,
    SettingsRefusal, Time,
};

use super::inject::OPERATOR;
use super::{Event, World};
use crate::rng::ms;

/// How often a new region is given its settings, until it has committed them.
const REPEAT_INTERVAL: Duration = ms(20);

/// How often an order to mark a bucket is repeated.
const MARK_INTERVAL: Duration = ms(1000);

impl World {
    /// As `sennit admin found` does, once the region can commit anything.
    pub(super) fn give_first_settings_if_due(&mut self) {
        if self.now < self.settings_due_at {
            return;
        }
        let unset: Vec<_> = self.regions().into_iter().filter(|it| !self.has_first_settings(*it)).collect();
        self.settings_due_at = if unset.is_empty() { Time::NEVER } else { self.now + REPEAT_INTERVAL };
        for region in unset {
            self.send_settings(region, RegionSettings { revision: 1, ..self.shape.settings() }, false);
        }
    }

    /// Whether the region has committed the settings of its shape, if that has any.
    pub(crate) fn has_first_settings(&self, region: Origin) -> bool {
        let has_some = |node| self.server(node).is_some_and(|it| it.store().settings().revision > 0);
        self.shape.settings() == RegionSettings::default() || self.nodes_of(region).into_iter().any(has_some)
    }

    /// Changes the region's settings, and waits until its epoch lane has committed or refused that.
    #[track_caller]
    pub fn change_settings(
        &mut self,
        region: Origin,
        is_bucket_copied: bool,
        change: impl Fn(&mut RegionSettings),
    ) -> Result<(), SettingsRefusal> {
        let mut wanted = self.ask_for_settings(region, RegionSettings::default(), false)?;
        change(&mut wanted);
        wanted.revision += 1;
        self.ask_for_settings(region, wanted.clone(), is_bucket_copied).map(|set| assert_eq!(set, wanted))
    }

    #[track_caller]
    fn ask_for_settings(
        &mut self,
        region: Origin,
        settings: RegionSettings,
        is_bucket_copied: bool,
    ) -> Result<RegionSettings, SettingsRefusal> {
        let mut asked = Vec::new();
        self.outwait(|world| {
            if matches!(&world.settings_answer, Some(Response::Settings { id, .. }) if asked.contains(id)) {
                return None;
            }
            asked.push(world.send_settings(region, settings.clone(), is_bucket_copied));
            Some("the settings have no answer".into())
        });
        let Some(Response::Settings { settings, refusal, .. }) = self.settings_answer.take() else {
            unreachable!()
        };
        refusal.map_or(Ok(*settings), Err)
    }

    /// Begins what `sennit admin mark-bucket` does, which is to repeat its order until the bucket has a marker, and is
    /// not taken for an old copy.
    pub fn mark_bucket(&mut self, region: Origin) {
        trace!("region {region} is told to mark its bucket");
        if self.has_inherited_bucket(region) {
            self.order(region, AdminCommand::AdoptBucket);
        }
        self.send_to_all(region, Request::MarkBucket { id: 0 });
        self.schedule(MARK_INTERVAL, Event::MarkBucket(region));
    }

    fn has_inherited_bucket(&self, region: Origin) -> bool {
        let mut servers = self.nodes_of(region).into_iter().filter_map(|node| self.server(node));
        servers.any(|it| it.report().bucket.is_inherited)
    }

    pub(super) fn mark_bucket_unless_marked(&mut self, region: Origin) {
        let mut servers = self.nodes_of(region).into_iter().filter_map(|node| self.server(node));
        let is_behind =
            servers.any(|it| matches!(it.report().bucket.mismatch, Some((_, BucketMismatch::Behind))));
        if is_behind
            || self.has_inherited_bucket(region)
            || !self.paths_of(region).iter().any(|path| path.ends_with("/identity"))
        {
            self.mark_bucket(region);
        }
    }

    /// Returns the request's id.
    fn send_settings(&mut self, region: Origin, settings: RegionSettings, is_bucket_copied: bool) -> u64 {
        let id = self.now.0;
        self.checks.kept.wanted_settings.push((region, settings.clone()));
        self.send_to_all(region, Request::SetSettings { id, settings: Box::new(settings), is_bucket_copied });
        id
    }

    fn send_to_all(&mut self, region: Origin, request: Request) {
        for node in self.nodes_of(region) {
            let request = request.clone();
            self.give(node, Input::Request { from: OPERATOR, principal: Principal::default(), request });
        }
    }

    /// Does what `sennit admin accept-loss` does, without waiting. Returns the losses. The usual checks allow none, so they stop.
    pub fn accept_losses(&mut self, region: Origin) -> Vec<Damage> {
        self.allow_losses();
        let servers = self.nodes_of(region).into_iter().filter_map(|node| self.server(node));
        let mut losses = Vec::new();
        for report in servers.map(|server| server.report()) {
            losses.extend(report.bucket.unrepairable);
            losses.extend(report.replicas.into_iter().flat_map(|replica| replica.damaged));
        }
        losses.iter().for_each(|loss| self.order(region, AdminCommand::AcceptLoss(*loss)));
        losses
    }

    /// Stops the usual checks, for a script that loses entries for good.
    pub fn allow_losses(&mut self) {
        (self.allows_losses, self.is_checked, self.status_check) = (true, false, None);
    }
}
