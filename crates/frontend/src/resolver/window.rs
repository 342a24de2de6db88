//! Resolves the window of a call, with the named windows that it extends.

use super::context::Context;
use super::environment::{Environment, Scope};
use super::expression::{resolve_expression, resolve_expressions, resolve_sort_terms};
use crate::{Expression, Frame, FrameBound, FrameUnit, Result, StatementError, Window, syntax};
use anabranch_table::ColumnType;

pub(super) fn resolve_window(
    context: &mut Context<'_>,
    scope: &Scope<'_>,
    window: &syntax::Window<'_>,
) -> Result<Window> {
    let (mut partition_by, mut order_by) = (&window.partition_by, &window.order_by);
    let (mut frame, mut base) = (&window.frame, &window.base);
    // A definition can extend only an earlier one, so the chain ends.
    let mut definitions = scope.windows.iter().rev();
    while let Some(name) = base {
        let definition = definitions.find(|(defined, _)| defined.eq_ignore_ascii_case(name));
        let (_, inherited) =
            definition.ok_or_else(|| StatementError::Invalid(format!("no such window: {name}")))?;
        let has_order = !order_by.is_empty();
        if !partition_by.is_empty()
            || has_order && !inherited.order_by.is_empty()
            || (has_order || frame.is_some()) && inherited.frame.is_some()
        {
            let message = format!("cannot override the PARTITION BY, ORDER BY or frame of {name}");
            return Err(StatementError::Invalid(message));
        }
        (partition_by, base) = (&inherited.partition_by, &inherited.base);
        order_by = if has_order { order_by } else { &inherited.order_by };
        frame = if frame.is_some() { frame } else { &inherited.frame };
    }
    let scope = Scope { allows_window: false, ..*scope };
    let environment = scope.get_environment();
    let window = Window {
        partition_by: resolve_expressions(context, environment, partition_by)?,
        order_by: resolve_sort_terms(context, environment, order_by)?,
        frame: frame
            .as_ref()
            .map(|frame| resolve_frame(context, environment, frame))
            .transpose()?,
    };
    context.inference.check_range_frame(&window)?;
    Ok(window)
}

fn resolve_frame(
    context: &mut Context<'_>,
    environment: Environment<'_>,
    frame: &Frame<syntax::Expression<'_>>,
) -> Result<Frame<Expression>> {
    let Frame { unit, bounds: [start, end], exclusion } = frame;
    let offset_type =
        if *unit == FrameUnit::Range { ColumnType::Real } else { ColumnType::Integer };
    let mut resolve_bound = |FrameBound { offset, keywords }: &FrameBound<_>| {
        let offset = offset.as_ref().map(|offset| resolve_expression(context, environment, offset));
        let offset = offset.transpose()?;
        offset.iter().for_each(|offset| context.inference.expect_type(offset, offset_type));
        Ok(FrameBound { offset, keywords })
    };
    let bounds = [resolve_bound(start)?, resolve_bound(end)?];
    Ok(Frame { unit: *unit, bounds, exclusion: *exclusion })
}
